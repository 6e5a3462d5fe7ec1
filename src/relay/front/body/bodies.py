"""What a request may say, and all that can be checked of it without knowing the model.

These fields are honoured, and `fields.RULES` says what becomes of any other.
Fields that other servers define, such as `stream` and `echo`, are off by default because they are off there.
Each is the caller's choice of reply, with no gain to measure (journal/one-request-path.md).
"""

from typing import Annotated, Any, Literal, Self

from pydantic import BeforeValidator, Field, model_validator

from relay.front.body.content import Content, MessageContent, cannot_see, flatten, thought_in
from relay.front.body.fields import THINKING_BUDGETS, Body, LenientBody, PastBody
from relay.gateway.request_limits import (
    MAX_BIASED_TOKENS,
    MAX_CHOICES,
    MAX_NAME_CHARS,
    Penalty,
    Probability,
    RepetitionPenalty,
    Temperature,
    TopK,
)
from relay.grammar.calls.values import decoded
from relay.ring.checks import MAX_LOGPROBS

TIER_PRIORITIES = {"priority": -1, "flex": 1}  # Any other `service_tier` is 0.
MAX_STOPS = 16
MAX_STOP_CHARS = 256
MAX_TOOLS = 512

CUSTOM_INPUT = "input"  # A custom tool is shown to the model as a function with this one parameter.
CUSTOM_PARAMETERS = {
    "type": "object",
    "properties": {CUSTOM_INPUT: {"type": "string"}},
    "required": [CUSTOM_INPUT],
}

TokenId = Annotated[int, Field(ge=0, lt=2**31)]
TokenIds = Annotated[list[TokenId], Field(fail_fast=True)]
Name = Annotated[str, Field(max_length=MAX_NAME_CHARS)]
ToolName = Annotated[str, Field(pattern=r"^[A-Za-z0-9_.:/-]{1,128}$")]
Stop = Annotated[str, Field(max_length=MAX_STOP_CHARS)]
Stops = Annotated[list[Stop], Field(max_length=MAX_STOPS)]
LogprobCount = Annotated[int, Field(ge=0, le=MAX_LOGPROBS)]
TokenLimit = Annotated[int, Field(ge=1)]
Biases = dict[Annotated[str, Field(pattern=r"^[0-9]{1,9}$")], Annotated[float, Field(ge=-100, le=100)]]
Choices = Annotated[list[str], Field(min_length=1, fail_fast=True)]
JsonObject = dict[str, Any]


def typed(default: str) -> BeforeValidator:
    """For a member of a union that may leave its type out."""
    return BeforeValidator(
        lambda given: given | {"type": given.get("type") or default} if isinstance(given, dict) else given
    )


class CalledFunction(PastBody):
    substance = ("arguments",)
    name: str
    arguments: str | JsonObject = "{}"

    @property
    def meaning(self) -> tuple[str, object]:
        """The same however the arguments are spelled."""
        parsed = decoded(self.arguments or "{}") if isinstance(self.arguments, str) else None
        return self.name, parsed if isinstance(parsed, dict) else self.arguments


class FunctionCall(PastBody):
    id: str = ""
    type: Literal["function"] = "function"
    function: CalledFunction


class CalledCustomTool(PastBody):
    name: str
    input: str


class CustomCall(PastBody):
    id: str = ""
    type: Literal["custom"]
    custom: CalledCustomTool

    @property
    def function(self) -> CalledFunction:
        return CalledFunction(name=self.custom.name, arguments={CUSTOM_INPUT: self.custom.input})


ToolCall = Annotated[FunctionCall | CustomCall, Field(discriminator="type"), typed("function")]


class Message(PastBody):
    substance = ("content", "tool_calls", "function_call", "refusal", "reasoning_content", "reasoning")
    role: Literal["system", "developer", "user", "assistant", "tool", "function"]
    content: MessageContent = ""
    name: Name | None = None
    reasoning_content: str = ""
    reasoning: str = ""  # vLLM's newer name for it.
    refusal: str = ""
    tool_calls: Annotated[list[ToolCall], Field(fail_fast=True)] = []
    tool_call_id: str = ""
    function_call: CalledFunction | None = None  # OpenAI's older form, whose result has the role `function`.
    images: list[object] = []  # Ollama's.
    audio: JsonObject | None = None

    @model_validator(mode="after")
    def _has_content(self) -> Self:
        if self.role in ("system", "developer", "user") and not {"content", "images"} & self.model_fields_set:
            raise ValueError(f"a {self.role} message needs content")
        return self

    @property
    def text(self) -> str:
        unseen = ["A picture"] * len(self.images) + ["A recording"] * bool(self.audio)
        # Templates show only the assistant's thoughts, so anyone else's are text.
        said = [self.thought if self.role != "assistant" else "", flatten(self.content), self.refusal]
        return "\n".join(filter(None, [*said, *map(cannot_see, unseen)]))

    @property
    def thought(self) -> str:
        return self.reasoning_content or self.reasoning or thought_in(self.content)

    @property
    def calls(self) -> list[ToolCall]:
        """Some clients send one call in both forms."""
        older = self.function_call
        if not older or any(
            not older.name or older.meaning == each.function.meaning for each in self.tool_calls
        ):
            return self.tool_calls
        return [*self.tool_calls, FunctionCall(id=older.name, function=older)]

    @property
    def answered_id(self) -> str:
        return self.tool_call_id or (self.name or "" if self.role == "function" else "")


Messages = Annotated[list[Message], Field(min_length=1, fail_fast=True)]


class ToolBody(Body):
    place = "tool"


class Function(ToolBody):
    name: ToolName
    description: str = ""
    parameters: JsonObject = {}
    strict: bool = False


class FunctionTool(ToolBody):
    type: Literal["function"] = "function"
    function: Function


class FreeText(ToolBody):
    """A custom tool, which takes text and not JSON. Its grammar is shown to the model, but not enforced."""

    name: ToolName
    description: str = ""
    format: JsonObject = {"type": "text"}

    @model_validator(mode="after")
    def _note_grammar(self) -> Self:
        return self if self.format.get("type") == "text" else self.ignoring("format")


class CustomTool(ToolBody):
    type: Literal["custom"]
    custom: FreeText

    @property
    def function(self) -> Function:
        form = self.custom.format
        grammar = (form["grammar"] if isinstance(form.get("grammar"), dict) else form).get("definition")
        said = self.custom.description + (f"\nIts input follows this grammar:\n{grammar}" if grammar else "")
        return Function(name=self.custom.name, description=said, parameters=CUSTOM_PARAMETERS)


Tool = Annotated[FunctionTool | CustomTool, Field(discriminator="type"), typed("function")]


class Thinking(Body):
    """Anthropic's switch, which DeepSeek's and GLM's servers take in a chat."""

    place = "thinking"
    type: Literal["enabled", "adaptive", "between_tools", "disabled"]
    budget_tokens: int | None = None
    clear_thinking: bool | None = None  # For GLM's template.

    @property
    def is_on(self) -> bool:
        return self.type != "disabled" and self.budget_tokens != 0


class ReasoningOptions(Body):
    """Those of Responses, and OpenRouter's."""

    place = "reasoning"
    effort: Name | None = None
    summary: Name | None = None  # The reasoning is returned in full.
    enabled: bool | None = None
    exclude: bool = False
    max_tokens: int | None = None


class ModelBody(Body):
    model: Name | None = None


class Conversation(ModelBody):
    """All that decides a chat's prompt."""

    place = "chat"
    messages: Messages
    tools: Annotated[list[Tool], Field(max_length=MAX_TOOLS, fail_fast=True)] = []
    add_generation_prompt: bool | None = None  # By default, unless the final message is to be continued.
    continue_final_message: bool = False
    add_special_tokens: bool = False
    chat_template_kwargs: JsonObject = {}
    functions: Annotated[list[Function], Field(max_length=MAX_TOOLS, fail_fast=True)] = []  # The older form.
    reasoning_effort: Name | None = None
    reasoning: ReasoningOptions = ReasoningOptions()
    enable_thinking: bool | None = None  # Qwen's.
    thinking: Thinking | bool | None = None
    think: bool | Name | None = None  # Ollama's, which may be an effort.
    thinking_budget: int | None = None
    thinking_budget_tokens: int | None = None
    thinking_token_budget: int | None = None
    reasoning_budget: int | None = None

    @property
    def offered(self) -> list[Function]:
        return [*(tool.function for tool in self.tools), *self.functions]

    @property
    def effort(self) -> str | None:
        given = (self.reasoning_effort, self.reasoning.effort, self.think)
        efforts = [each for each in given if each and isinstance(each, str)]
        return "none" if "none" in efforts else next(iter(efforts), None)

    @property
    def thinks(self) -> bool | None:
        """None leaves it to the template. A switch that is off outweighs an effort, and any that is on."""
        thinking = self.thinking.is_on if isinstance(self.thinking, Thinking) else self.thinking
        by_effort = self.effort and self.effort != "none"
        budgets = (self.reasoning.max_tokens, *(getattr(self, name) for name in THINKING_BUDGETS))
        by_budgets = (each != 0 for each in budgets if each not in (None, -1))
        switches = (
            self.enable_thinking,
            thinking,
            self.think,
            self.reasoning.enabled,
            by_effort,
            *by_budgets,
        )
        return min((each for each in switches if isinstance(each, bool)), default=None)


class Prediction(Body):
    type: Literal["content"]
    content: Content


class Resume(LenientBody):
    """An error's `committed` can be sent back as it is."""

    token_ids: TokenIds
    steered: TokenIds = []  # Offsets among those. They only come back in a later error's `committed`.
    scored_tokens: Annotated[int, Field(ge=0, lt=2**31)] = 0  # Of the prompt, if it broke before a token.
    system_fingerprint: str | None = None  # Of the stream so far. A gateway with another refuses.
    id: Name | None = None  # Of its replies so far. The next has the same.


class StreamOptions(Body):
    include_usage: bool = False
    continuous_usage_stats: bool = False


class NamedSchema(Body):
    place = "response_format"
    name: Name = ""
    description: str = ""
    definition: JsonObject = Field({}, alias="schema")
    strict: bool = False  # The output follows the schema either way.


class ResponseFormat(Body):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: NamedSchema | None = None
    definition: JsonObject | None = Field(None, alias="schema")  # As llama.cpp has it.


class StructuredOutputs(Body):
    json_schema: JsonObject | str | None = Field(None, alias="json")
    json_object: bool = False
    regex: str | None = None
    choice: Choices | None = None
    grammar: str | None = None


class SamplingBody(ModelBody):
    """What every dialect takes, under the same names."""

    user: Name = ""
    stream: bool = False

    seed: Annotated[int, Field(ge=-(2**63), lt=2**64)] | None = None
    temperature: Temperature = 1.0
    top_p: Probability = 1.0  # The likeliest token is always kept.
    top_k: TopK = 0  # As in vLLM, 0 and -1 mean every token.
    min_p: Probability = 0.0
    presence_penalty: Penalty = 0.0
    frequency_penalty: Penalty = 0.0
    repetition_penalty: RepetitionPenalty = 1.0
    logit_bias: Annotated[Biases, Field(max_length=MAX_BIASED_TOKENS)] = {}
    allowed_token_ids: Annotated[TokenIds, Field(min_length=1, max_length=MAX_BIASED_TOKENS)] | None = None
    min_tokens: Annotated[int, Field(ge=0)] = 0
    ignore_eos: bool = False
    structured_outputs: StructuredOutputs | None = None
    # Lets Relay choose any token of guided JSON, so that nearly every request succeeds. Off because a value
    # may then be cut or invented. Turn it on where only the shape matters. See journal/guided-by-position.md.
    steer: bool = False

    # Goes on from a broken stream's tokens, exactly. The time that it saves was not measured. Unset because a
    # new request has none. Set it after an error, as Relay's client does. See journal/committed-prefix.md.
    resume: Resume | None = None
    prediction: Prediction | None = None
    speculation: Literal["on", "off"] = "on"

    priority: Annotated[int, Field(ge=-(2**63), lt=2**63)] = 0
    service_tier: Name = "auto"

    @property
    def rank(self) -> int:
        """Among its tenant's requests that wait, the lowest starts first, as in vLLM."""
        return min(max(self.priority or TIER_PRIORITIES.get(self.service_tier, 0), -(2**31)), 2**31 - 1)

    def tenant(self, of_key: str | None) -> str:
        """Without API keys, the request names its own."""
        return self.user if of_key is None else of_key


class GenerationBody(SamplingBody):
    """What completions and chat completions have in common. The other dialects are turned into those."""

    max_tokens: TokenLimit | None = None
    n: Annotated[int, Field(ge=1, le=MAX_CHOICES)] = 1
    truncate_prompt_tokens: Annotated[int, Field(ge=-1)] | None = None

    stop: Stop | Stops = []
    stop_token_ids: Annotated[TokenIds, Field(max_length=MAX_STOPS)] = []
    include_stop_str_in_output: bool = False
    skip_special_tokens: bool = True

    response_format: ResponseFormat | None = None
    guided_json: JsonObject | str | None = None  # vLLM's older names, and then llama.cpp's.
    guided_regex: str | None = None
    guided_choice: Choices | None = None
    guided_grammar: str | None = None
    json_schema: JsonObject | None = None
    grammar: str | None = None

    echo: bool = False
    prompt_logprobs: LogprobCount | None = None
    stream_options: StreamOptions = StreamOptions()
    return_token_ids: bool = False
    return_tokens_as_token_ids: bool = False
    # Reports each window as it is sent, accepted or rejected. It gains no speed, its cost was not measured,
    # and it has no journal entry: docs/api.md lists the events. Off because it lengthens the reply. Turn it
    # on to see why a stream is slow.
    trace: bool = False
