"""A parsed request: plain data, the same whichever dialect it came in.

It is made in the process pool, and served on the event loop.
"""

import re
from collections.abc import Iterable

from msgspec import Struct
from msgspec.structs import replace

from relay.fields import Tokens
from relay.front.request.stop_criteria import StopCriteria
from relay.front.tools.syntax import Syntax
from relay.ring.messages import Job

MAX_IGNORED, MAX_IGNORED_CHARS = 32, 64  # Proxies refuse a long header.


class ToolAlias(Struct, frozen=True):
    """What a client calls a tool that the model knows as a plain function."""

    name: str
    namespace: str | None = None
    type: str = "function"  # Or `custom`, or one of `built_in_tools.OPENAIS`.


class ReplyOptions(Struct, frozen=True):
    """What the client asked of the reply's form. None of it changes a token."""

    stream: bool = False
    include_usage: bool = False
    continuous_usage: bool = False
    return_token_ids: bool = False
    tokens_as_ids: bool = False
    # vLLM's field. `echo` with `logprobs` scores the prompt too, but leaves this None.
    prompt_logprobs: int | None = None
    echoes_prompt: bool = False
    echoes_logprobs: bool = False
    scores_text: bool = False  # Its log-probabilities are of the text alone, as in Responses.
    skip_special_tokens: bool = True
    include_reasoning: bool = True
    echoed_fields: bytes = b"{}"  # A JSON object of what the reply repeats from the request.
    tool_aliases: dict[str, ToolAlias] = {}
    announced_tools: frozenset[str] = frozenset()  # A chat names a call of these before it is whole.
    has_function_call: bool = False  # A chat's call goes in that older field.
    ignored: tuple[str, ...] = ()  # Requested features that Relay ignores. A response header names them.


class Prompt(Struct, frozen=True):
    """One of a request's prompts. Its other choices copy `job` with their own seeds."""

    job: Job
    stop_criteria: StopCriteria
    echo: str = ""  # It goes before each choice's text.


class Truncation(Struct, frozen=True):
    """A request to keep as much of each prompt as the KV cache has room for."""

    output_tokens: int
    context: int | None = None  # The one that the stream which it resumes was fitted to.


class ParsedRequest(Struct, frozen=True, tag=True):
    prompts: tuple[Prompt, ...]
    seeds: tuple[int, ...]  # One for each of the `n` choices. The first is the request's own seed.
    options: ReplyOptions
    resumed: Tokens = ()
    scored_tokens: int = 0  # How many of the prompt's scores the stream that it resumes has sent.
    resumed_steered: Tokens = ()  # The offsets of the resumed tokens that Relay chose, as the client says.
    syntax: Syntax | None = None  # None if the output is only text.
    # A digest of the prompt, so that tool calls' ids differ between turns with one seed.
    call_salt: bytes = b""
    must_fit: bool = False  # Its limit on output is refused if it passes the context, and not lowered.
    answer_schema: bytes | None = None  # What a finished answer must satisfy, unless it calls a tool.
    truncation: Truncation | None = None
    cut_to: int | None = None  # The KV cache's size, once a prompt has been cut to fit it.
    answer: str = ""  # The serial in the id that its `resume` names.
    has_fingerprint: bool = False  # Its `resume` says which model it began on.
    began_under: int | None = None  # The KV cache's size as its answer began, if that could cut or end it.
    room_slots: int = 0  # As in `Terms`.
    is_drawn_afresh: bool = False  # It has no seed and is not greedy, so each try gets another answer.

    def with_options(self, **changes: object) -> "ParsedRequest":
        return replace(self, options=replace(self.options, **changes))

    def ignoring(self, *names: str) -> "ParsedRequest":
        return self.with_options(ignored=_for_a_header([*self.options.ignored, *names]))

    @property
    def tenant(self) -> str:
        return self.prompts[0].job.tenant

    @property
    def has_begun(self) -> bool:
        """It resumes an answer that was admitted once, even if that has no token yet."""
        return bool(self.resumed) or self.has_fingerprint

    @property
    def is_by_tokens_alone(self) -> bool:
        """It resumes an answer, and does not say on which model or under what KV cache that began."""
        return bool(self.resumed) and not self.has_fingerprint

    @property
    def warms_cache(self) -> bool:
        """It asks for no token. Its prompt is billed, so that is prefilled, within its tenant's limits."""
        return self.prompts[0].stop_criteria.max_tokens == 0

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
    ignored: tuple[str, ...] = ()

    def ignoring(self, *names: str) -> "DirectReply":
        return replace(self, ignored=_for_a_header(names))

    def completed(self, context: int) -> bytes:
        return b'{"max_model_len":%d,%b' % (context, self.json[1:]) if self.tells_context else self.json


def _for_a_header(names: Iterable[str]) -> tuple[str, ...]:
    """A client chose them, so they may be many, and hold anything."""
    safe = sorted({re.sub(r"[^\w.-]", "_", name[:MAX_IGNORED_CHARS], flags=re.ASCII) for name in set(names)})
    return (*safe[:MAX_IGNORED], "...") if len(safe) > MAX_IGNORED else tuple(safe)


def ignored_header(names: tuple[str, ...]) -> dict[str, str]:
    return {"x-relay-ignored": ", ".join(names)} if names else {}
