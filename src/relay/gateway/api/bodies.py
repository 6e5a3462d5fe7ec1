"""What a request may say, and all that can be checked of it without knowing the model.

A field is either honoured, known to leave the output as it is, or refused. None is dropped in silence.
Fields that other servers define, such as `stream` and `echo`, are off by default because they are off there.
Each is the caller's choice of reply, with no gain to measure (journal/one-request-path.md).
"""

from collections.abc import Mapping
from typing import Annotated, Any, Literal, Self

import pydantic_core
from pydantic import BaseModel, ConfigDict, Field, ValidationError, model_validator

from relay.gateway.errors import ApiError, bad_field
from relay.ring.checks import MAX_LOGPROBS

MAX_CHOICES = 64  # For one request, over all its prompts.
MAX_STOPS = 16
MAX_STOP_CHARS = 256
MAX_BIASED_TOKENS = 1024
MAX_NAME_CHARS = 256
MAX_TOOLS = 512

# Fields of OpenAI's, Anthropic's, vLLM's and llama.cpp's that have no bearing on the output.
_HARMLESS = frozenset(
    {
        "cache_control",
        "cache_prompt",
        "client_metadata",
        "guided_decoding_backend",
        "id_slot",
        "include_obfuscation",
        "inference_geo",
        "max_tool_calls",  # It counts only calls of hosted tools.
        "metadata",
        "n_keep",  # No prompt is ever shortened to make room.
        "parallel_tool_calls",
        "priority",
        "prompt_cache_key",
        "prompt_cache_options",
        "prompt_cache_retention",
        "request_id",
        "safety_identifier",
        "service_tier",
        "spaces_between_special_tokens",
        "speed",
        "store",
    }
)
# What servers and SDKs note on a reply or its parts, and clients send back with it. No prompt shows these.
_NOTES = frozenset(
    {
        "annotations",
        "async",
        "cache_control",
        "caller",
        "citations",
        "created_by",
        "data",  # Of redacted thinking, which only its maker can read. So is `encrypted_content`.
        "encrypted_content",
        "extra_content",
        "id",
        "index",
        "internal_chat_message_metadata_passthrough",
        "logprobs",
        "metadata",
        "name",
        "namespace",
        "parsed",
        "parsed_arguments",
        "parsed_output",
        "phase",
        "prompt_cache_breakpoint",
        "provider_specific_fields",
        "reasoning_details",
        "signature",
        "status",
        "thinking_blocks",
        "toolset_name",
    }
)
# Features that a route may lack, with the values that ask for none of them.
_NEUTRAL: dict[str, tuple[object, ...]] = {
    "background": (False,),
    "bad_words": ([],),
    "best_of": (1,),
    "function_call": ("none", "auto"),
    "functions": ([],),
    "length_penalty": (1,),
    "mcp_servers": ([],),
    "mirostat": (0,),
    "modalities": (["text"],),
    "n": (1,),
    "n_probs": (0,),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "top_logprobs": (0,),
    "typical_p": (1,),
    "use_beam_search": (False,),
    "verbosity": ("medium",),
}

TokenId = Annotated[int, Field(ge=0, lt=2**31)]
TokenIds = Annotated[list[TokenId], Field(fail_fast=True)]
Name = Annotated[str, Field(max_length=MAX_NAME_CHARS)]
ToolName = Annotated[str, Field(pattern=r"^[A-Za-z0-9_.:/-]{1,128}$")]
Stop = Annotated[str, Field(min_length=1, max_length=MAX_STOP_CHARS)]
Stops = Annotated[list[Stop], Field(max_length=MAX_STOPS)]
Penalty = Annotated[float, Field(ge=-2, le=2)]
LogprobCount = Annotated[int, Field(ge=0, le=MAX_LOGPROBS)]
TokenLimit = Annotated[int, Field(ge=1)]
Biases = dict[Annotated[str, Field(pattern=r"^[0-9]{1,9}$")], Annotated[float, Field(ge=-100, le=100)]]
Choices = Annotated[list[str], Field(min_length=1, fail_fast=True)]
JsonObject = dict[str, Any]


class Body(BaseModel):
    model_config = ConfigDict(strict=True, extra="forbid", allow_inf_nan=False, frozen=True)

    @classmethod
    def parse(cls, content: bytes) -> Self:
        try:
            fields = pydantic_core.from_json(content)
        except ValueError as error:
            raise ApiError(400, "invalid_json", f"The body is not JSON: {error}") from None
        if not isinstance(fields, dict):
            raise ApiError(400, "invalid_json", "The body must be a JSON object.")
        return cls.of(fields)

    @classmethod
    def of(cls, fields: Mapping[str, object]) -> Self:
        try:
            return cls.model_validate(fields)
        except ValidationError as error:
            raise _refusal(error) from None

    @model_validator(mode="before")
    @classmethod
    def _drop_harmless_fields(cls, fields: object) -> object:
        if not isinstance(fields, dict):
            return fields
        known = cls.__pydantic_fields__
        return {
            name: value
            for name, value in fields.items()
            if value is not None and (name in known or not cls._is_harmless(name, value))
        }

    @staticmethod
    def _is_harmless(name: str, value: object) -> bool:
        return name in _HARMLESS or value in _NEUTRAL.get(name, ())

    def asked(self) -> JsonObject:
        """The fields that the client set."""
        return {name: getattr(self, name) for name in self.model_fields_set}

    def given(self, part: type["Body"]) -> JsonObject:
        """Those of this body's fields that `part` defines too, for building another dialect's body."""
        return {name: getattr(self, name) for name in part.model_fields}


class PastBody(Body):
    """A part of a conversation. Its notes and its empty fields are dropped, and any others are refused."""

    @staticmethod
    def _is_harmless(name: str, value: object) -> bool:
        return name in _NOTES or not value


class LenientBody(Body):
    """Something of which only the fields named can bear on the output. Any others are ignored."""

    model_config = ConfigDict(extra="ignore")


def _refusal(error: ValidationError) -> ApiError:
    # Of a union's complaints, the one that got furthest is about what the client meant.
    problem = max(error.errors(include_input=False), key=lambda problem: len(problem["loc"]))
    field, *within = problem["loc"]
    if problem["type"] == "extra_forbidden":
        what = f"its field '{within[-1]}'" if within else "this field"
        return bad_field(str(field), f"Relay does not support {what}", "unsupported_parameter")
    if problem["type"] == "union_tag_invalid":
        return bad_field(
            str(field), f"Relay does not support the type '{problem['ctx']['tag']}'", "unsupported_parameter"
        )
    if problem["type"] == "missing" and within:
        return bad_field(str(field), f"its field '{within[-1]}' is required")
    return bad_field(str(field), problem["msg"])


class TextPart(PastBody):
    type: Literal["text"]
    text: str


Content = str | Annotated[list[Annotated[TextPart, Field(discriminator="type")]], Field(fail_fast=True)]


def flatten(content: Content) -> str:
    return content if isinstance(content, str) else "\n".join(part.text for part in content)


class CalledFunction(PastBody):
    name: str
    arguments: str | JsonObject = "{}"


class ToolCall(PastBody):
    id: str = ""
    type: Literal["function"] = "function"
    function: CalledFunction


class Message(PastBody):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: Content = ""
    name: Name | None = None
    reasoning_content: str = ""
    reasoning: str = ""  # vLLM's newer name for it.
    tool_calls: Annotated[list[ToolCall], Field(fail_fast=True)] = []
    tool_call_id: str = ""
    # These would change the prompt, so they must not pass for a client's notes.
    prefix: Literal[False] = False
    function_call: None = None
    audio: None = None

    @model_validator(mode="after")
    def _has_content(self) -> Self:
        if self.role != "assistant" and "content" not in self.model_fields_set:
            raise ValueError(f"a {self.role} message needs content")
        return self


Messages = Annotated[list[Message], Field(min_length=1, fail_fast=True)]


class Function(Body):
    name: ToolName
    description: str = ""
    parameters: JsonObject = {}
    strict: bool = False


class Tool(Body):
    type: Literal["function"] = "function"
    function: Function


class ModelBody(Body):
    model: Name | None = None


class Conversation(ModelBody):
    """All that decides a chat's prompt."""

    messages: Messages
    tools: Annotated[list[Tool], Field(max_length=MAX_TOOLS, fail_fast=True)] = []
    add_generation_prompt: bool | None = None  # By default, unless the final message is to be continued.
    continue_final_message: bool = False
    add_special_tokens: bool = False
    chat_template_kwargs: JsonObject = {}
    reasoning_effort: Name | None = None


class Prediction(Body):
    type: Literal["content"]
    content: Content


class Resume(LenientBody):
    """An error's `committed` can be sent back as it is."""

    token_ids: TokenIds
    scored_tokens: Annotated[int, Field(ge=0, lt=2**31)] = 0  # Of the prompt, if it broke before a token.
    system_fingerprint: str | None = None  # Of the stream so far. A gateway with another refuses.


class StreamOptions(Body):
    include_usage: bool = False
    continuous_usage_stats: bool = False


class NamedSchema(Body):
    name: Name = ""
    description: str = ""
    definition: JsonObject = Field({}, alias="schema")
    strict: bool = True  # The output follows the schema either way.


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
    temperature: Annotated[float, Field(ge=0, le=100)] = 1.0
    top_p: Annotated[float, Field(gt=0, le=1)] = 1.0
    top_k: Annotated[int, Field(ge=-1, lt=2**31)] = 0  # As in vLLM, 0 and -1 mean every token.
    min_p: Annotated[float, Field(ge=0, le=1)] = 0.0
    presence_penalty: Penalty = 0.0
    frequency_penalty: Penalty = 0.0
    repetition_penalty: Annotated[float, Field(ge=0.01, le=100)] = 1.0
    logit_bias: Annotated[Biases, Field(max_length=MAX_BIASED_TOKENS)] = {}
    allowed_token_ids: Annotated[TokenIds, Field(min_length=1, max_length=MAX_BIASED_TOKENS)] | None = None
    min_tokens: Annotated[int, Field(ge=0)] = 0
    ignore_eos: bool = False
    structured_outputs: StructuredOutputs | None = None

    # Goes on from a broken stream's tokens, exactly. The time that it saves was not measured. Unset because a
    # new request has none. Set it after an error, as Relay's client does. See journal/committed-prefix.md.
    resume: Resume | None = None
    prediction: Prediction | None = None
    speculation: Literal["on", "off"] = "on"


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
