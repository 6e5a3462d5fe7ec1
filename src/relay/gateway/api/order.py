"""A request once it has been understood: plain data, the same whichever dialect it came in.

A helper process makes it, and the event loop serves it.
"""

from msgspec import Struct
from msgspec.structs import replace

from relay.fields import Tokens
from relay.gateway.api.detokenizer import Ending
from relay.gateway.api.tools.syntax import Syntax
from relay.ring.messages import Job


class ToolAlias(Struct, frozen=True):
    """What a client of the Responses API calls a tool that the model knows as a plain function."""

    name: str
    namespace: str | None
    is_custom: bool  # It takes free text, not JSON.


class Wording(Struct, frozen=True):
    """What the client asked of the reply's form. None of it changes a token."""

    stream: bool = False
    include_usage: bool = False
    continuous_usage: bool = False
    return_token_ids: bool = False
    tokens_as_ids: bool = False
    prompt_logprobs: int | None = None  # As vLLM's field. With `echo`, a job scores its prompt without it.
    echoes_logprobs: bool = False
    skip_special_tokens: bool = True
    include_reasoning: bool = True
    echoed_fields: bytes = b"{}"  # A JSON object of what the reply repeats from the request.
    tool_aliases: dict[str, ToolAlias] = {}
    ignored: tuple[str, ...] = ()  # What was asked for and is not done. A header names it.


class Prompt(Struct, frozen=True):
    """One of a request's prompts, as the job of its first choice."""

    job: Job
    ending: Ending
    echo: str = ""  # It goes before each choice's text.


class Order(Struct, frozen=True, tag=True):
    prompts: tuple[Prompt, ...]
    seeds: tuple[int, ...]  # Of each prompt's choices. The first is the request's, as the client wrote it.
    wording: Wording
    resumed: Tokens = ()
    cuts_to_fit: bool = False  # Its one prompt's limit on output may be lowered to what a ring can hold.
    syntax: Syntax | None = None  # None if the output is only text.
    call_salt: bytes = b""  # Of the prompt, so that tool calls' ids differ between turns with one seed.

    def worded(self, **changes: object) -> "Order":
        return replace(self, wording=replace(self.wording, **changes))

    @property
    def tenant(self) -> str:
        return self.prompts[0].job.tenant

    @property
    def prompt_tokens(self) -> int:
        """A prompt counts once, however many choices continue it."""
        return sum(len(prompt.job.prompt) for prompt in self.prompts)


class Answer(Struct, frozen=True, tag=True):
    """The whole reply to a request that needs no ring."""

    json: bytes
