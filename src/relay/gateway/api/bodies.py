"""What a request may say, and all that can be checked of it without knowing the model.

A field is either honoured, known to leave the output as it is, or refused. None is dropped in silence.
"""

from typing import Annotated, Literal, Self, TypeVar

import pydantic_core
from pydantic import BaseModel, BeforeValidator, ConfigDict, Field, ValidationError

from relay.gateway.errors import ApiError, bad_field
from relay.ring.checks import MAX_LOGPROBS

MAX_CHOICES = 64  # For one request, over all its prompts.
MAX_STOPS = 16
MAX_STOP_CHARS = 256
MAX_BIASED_TOKENS = 1024
MAX_NAME_CHARS = 256

# Fields of OpenAI's, vLLM's and llama.cpp's that have no bearing on the output.
_HARMLESS = frozenset(
    {
        "cache_prompt",
        "metadata",
        "parallel_tool_calls",
        "priority",
        "prompt_cache_key",
        "prompt_cache_retention",
        "request_id",
        "safety_identifier",
        "service_tier",
        "store",
    }
)
# Features that we lack, with the values that ask for none of them.
_NEUTRAL: dict[str, tuple[object, ...]] = {
    "best_of": (1,),
    "echo": (False,),
    "function_call": ("none", "auto"),
    "functions": ([],),
    "length_penalty": (1,),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "response_format": ({"type": "text"},),
    "tool_calls": ([],),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "typical_p": (1,),
    "use_beam_search": (False,),
}

TokenId = Annotated[int, Field(ge=0, lt=2**31)]
TokenIds = Annotated[list[TokenId], Field(fail_fast=True)]
Name = Annotated[str, Field(max_length=MAX_NAME_CHARS)]
Stop = Annotated[str, Field(min_length=1, max_length=MAX_STOP_CHARS)]
Penalty = Annotated[float, Field(ge=-2, le=2)]
LogprobCount = Annotated[int, Field(ge=0, le=MAX_LOGPROBS)]
TokenLimit = Annotated[int, Field(ge=1)]
Biases = dict[Annotated[str, Field(pattern=r"^[0-9]{1,9}$")], Annotated[float, Field(ge=-100, le=100)]]


def _drop_idle_fields(fields: object) -> object:
    if not isinstance(fields, dict):
        return fields
    return {
        name: value
        for name, value in fields.items()
        if value is not None and name not in _HARMLESS and value not in _NEUTRAL.get(name, ())
    }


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
        try:
            return cls.model_validate(_drop_idle_fields(fields))
        except ValidationError as error:
            raise _refusal(error) from None


def _refusal(error: ValidationError) -> ApiError:
    # Of a union's complaints, the one that got furthest is about what the client meant.
    problem = max(error.errors(include_input=False), key=lambda problem: len(problem["loc"]))
    field, *within = problem["loc"]
    if problem["type"] == "extra_forbidden":
        what = f"its field '{within[-1]}'" if within else "this field"
        return bad_field(str(field), f"Relay does not support {what}", "unsupported_parameter")
    if problem["type"] == "missing" and within:
        return bad_field(str(field), f"its field '{within[-1]}' is required")
    return bad_field(str(field), problem["msg"])


_Part = TypeVar("_Part")
Tidied = Annotated[_Part, BeforeValidator(_drop_idle_fields)]


class TextPart(Body):
    type: Literal["text"]
    text: str


Content = str | Annotated[list[TextPart], Field(fail_fast=True)]


def flatten(content: Content) -> str:
    return content if isinstance(content, str) else "\n".join(part.text for part in content)


class Message(Body):
    role: Literal["system", "developer", "user", "assistant"]
    content: Content
    name: Name | None = None


Messages = Annotated[list[Tidied[Message]], Field(min_length=1, fail_fast=True)]


class Prediction(Body):
    type: Literal["content"]
    content: Content


class Resume(Body):
    model_config = ConfigDict(extra="ignore")  # So that an error's `committed` can be sent back as it is.

    token_ids: TokenIds
    system_fingerprint: str | None = None  # Of the stream so far. A gateway with another refuses.


class StreamOptions(Body):
    model_config = ConfigDict(extra="ignore")

    include_usage: bool | None = None


class ModelBody(Body):
    model: Name | None = None


class GenerationBody(ModelBody):
    """What completions and chat completions have in common."""

    max_tokens: TokenLimit | None = None
    n: Annotated[int, Field(ge=1, le=MAX_CHOICES)] = 1
    user: Name = ""

    seed: Annotated[int, Field(ge=-(2**63), lt=2**64)] | None = None
    temperature: Annotated[float, Field(ge=0, le=100)] = 1.0
    top_p: Annotated[float, Field(gt=0, le=1)] = 1.0
    top_k: Annotated[int, Field(ge=-1, lt=2**31)] = 0  # As in vLLM, 0 and -1 mean every token.
    min_p: Annotated[float, Field(ge=0, le=1)] = 0.0
    presence_penalty: Penalty = 0.0
    frequency_penalty: Penalty = 0.0
    repetition_penalty: Annotated[float, Field(ge=0.01, le=100)] = 1.0
    logit_bias: Annotated[Biases, Field(max_length=MAX_BIASED_TOKENS)] = {}

    stop: Stop | Annotated[list[Stop], Field(max_length=MAX_STOPS)] = []
    stop_token_ids: Annotated[TokenIds, Field(max_length=MAX_STOPS)] = []
    include_stop_str_in_output: bool = False
    ignore_eos: bool = False
    skip_special_tokens: bool = True

    stream: bool = False
    stream_options: StreamOptions = StreamOptions()
    return_token_ids: bool = False

    resume: Resume | None = None
    prediction: Prediction | None = None
    speculation: Literal["on", "off"] = "on"
    trace: bool = False
