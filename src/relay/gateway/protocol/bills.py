"""What a front tells a coordinator about a request, besides its jobs: its name, its usage and how it went.

Only a front knows what a client has been sent, since it finds stop strings and sees clients leave. So it
gives the counts. Whose they are is for the coordinator to say, from the key.
"""

from typing import Annotated

from msgspec import Meta, Struct

from relay.fields import Count, Name, Seconds, Text

MAX_REQUEST_ID_CHARS = 256

Word = Annotated[str, Meta(pattern=r"\A[ -~]{0,64}\Z")]  # Operators' terminals show these.
RequestId = Annotated[str, Meta(pattern=rf"\A[ -~]{{0,{MAX_REQUEST_ID_CHARS}}}\Z")]


class Label(Struct, frozen=True, array_like=True, gc=False):
    serial: Word = ""  # Random. Unlike the id, it is never the same for two requests.
    request_id: RequestId = ""
    choices: Count = 1
    prompt_tokens: Count = 0  # Each prompt counts once.
    model: Text = ""  # For a coordinator that has had none of its streams.
    is_resume: bool = False  # No limit refuses it for its size.
    resumed_tokens: Count = 0  # They are input too, and are not among `prompt_tokens`.


class Line(Struct, frozen=True, array_like=True, gc=False):
    """A request's `usage` so far. Each is the whole count, so it may be told twice."""

    prompt_tokens: Count = 0  # With any resumed ones. Zero while the request counts for nothing.
    cached_tokens: Count = 0
    output_tokens: Count = 0
    is_final: bool = False  # It outranks greater counts, which a shutdown can take back from a slow reader.


class Summary(Struct, frozen=True, array_like=True, gc=False):
    """How a request went, as its front saw it."""

    path: Word
    status: Count | None
    outcome: Word
    queued_s: Seconds | None
    first_token_s: Seconds | None
    duration_s: Seconds
    carried: Count  # How often a stream of it went on through another coordinator.
    traceparent: Name = ""
    tracestate: Annotated[str, Meta(max_length=512)] = ""
