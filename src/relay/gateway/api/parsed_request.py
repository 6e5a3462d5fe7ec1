"""A parsed request: plain data, the same whichever dialect it came in.

It is made in the process pool, and served on the event loop.
"""

from msgspec import Struct
from msgspec.structs import replace

from relay.fields import Tokens
from relay.gateway.api.detokenizer import StopCriteria
from relay.gateway.api.tools.syntax import Syntax
from relay.ring.messages import Job


class ToolAlias(Struct, frozen=True):
    """What a client of the Responses API calls a tool that the model knows as a plain function."""

    name: str
    namespace: str | None
    is_custom: bool  # It takes free text, not JSON.


class ReplyOptions(Struct, frozen=True):
    """What the client asked of the reply's form. None of it changes a token."""

    stream: bool = False
    include_usage: bool = False
    continuous_usage: bool = False
    return_token_ids: bool = False
    tokens_as_ids: bool = False
    # vLLM's field. `echo` with `logprobs` scores the prompt too, but leaves this None.
    prompt_logprobs: int | None = None
    echoes_logprobs: bool = False
    skip_special_tokens: bool = True
    include_reasoning: bool = True
    echoed_fields: bytes = b"{}"  # A JSON object of what the reply repeats from the request.
    tool_aliases: dict[str, ToolAlias] = {}
    ignored: tuple[str, ...] = ()  # Requested features that Relay ignores. A response header names them.


class Prompt(Struct, frozen=True):
    """One of a request's prompts. Its other choices copy `job` with their own seeds."""

    job: Job
    stop_criteria: StopCriteria
    echo: str = ""  # It goes before each choice's text.


class ParsedRequest(Struct, frozen=True, tag=True):
    prompts: tuple[Prompt, ...]
    seeds: tuple[int, ...]  # One for each of the `n` choices. The first is the request's own seed.
    options: ReplyOptions
    resumed: Tokens = ()
    scored_tokens: int = 0  # How many of the prompt's scores the stream that it resumes has sent.
    syntax: Syntax | None = None  # None if the output is only text.
    # A digest of the prompt, so that tool calls' ids differ between turns with one seed.
    call_salt: bytes = b""
    must_fit: bool = False  # Its limit on output is refused if it passes the context, and not lowered.
    answer_schema: bytes | None = None  # What a finished answer must satisfy, unless it calls a tool.

    def with_options(self, **changes: object) -> "ParsedRequest":
        return replace(self, options=replace(self.options, **changes))

    @property
    def tenant(self) -> str:
        return self.prompts[0].job.tenant

    @property
    def prompt_tokens(self) -> int:
        """A prompt counts once, however many choices continue it."""
        return sum(len(prompt.job.prompt) for prompt in self.prompts)

    @property
    def kept_bytes(self) -> int:
        """About how much it holds that its count of tokens does not bound."""
        syntax = self.syntax or Syntax()
        echoed = len(self.options.echoed_fields) + sum(len(each.echo) for each in self.prompts)
        # Each choice copies a schema while its call, or its answer, waits to be checked.
        schemas = sum(map(len, syntax.schemas.values())) + len(self.answer_schema or b"")
        return echoed + syntax.tools_bytes + schemas * len(self.seeds) * len(self.prompts)


class DirectReply(Struct, frozen=True, tag=True):
    """The whole reply to a request that needs no ring, such as `/tokenize`."""

    json: bytes
    tells_context: bool = False  # It lacks `max_model_len`, which only the event loop knows.

    def completed(self, context: int) -> bytes:
        return b'{"max_model_len":%d,%b' % (context, self.json[1:]) if self.tells_context else self.json
