"""What a client sent and got. A record holds all that is needed to judge it later, on another machine.

Times are seconds since the epoch, so that they can be laid beside faults that came from elsewhere.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct, field

from relay.errors import UserError
from relay.testbed.traffic.workload import Request

End = Literal[
    "complete",  # A finish_reason, then [DONE].
    "error",  # The explicit error event.
    "refused",  # Any status but 200.
    "truncated",  # The body ended cleanly, with neither ending.
    "garbled",  # An event that does not parse.
    "unreachable",  # No response began.
    "disconnected",  # The connection broke under the response.
    "timed_out",  # The client gave up on a response that brought no token.
    "hung_up",  # The client left on purpose.
]


class Committed(Struct, frozen=True):
    text: str
    token_ids: list[int]


class Failure(Struct, frozen=True):
    """The API's error object."""

    message: str = ""
    code: str | int | None = None
    committed: Committed | None = None


class Exchange(Struct, omit_defaults=True):
    """One HTTP request and its response."""

    url: str
    sent_s: float
    ended_s: float = 0.0
    end: End = "unreachable"
    status: int | None = None
    retry_after: str | None = None
    failure: Failure | None = None
    text: str = ""
    token_ids: list[int] = field(default_factory=list)
    arrivals: list[tuple[float, int]] = field(default_factory=list)  # When each chunk came, and its tokens.


class Record(Struct):
    """One request. Each exchange after the first resumes from the tokens of those before it."""

    request: Request
    exchanges: list[Exchange]

    @property
    def sent_s(self) -> float:
        return self.exchanges[0].sent_s

    @property
    def ended_s(self) -> float:
        return self.exchanges[-1].ended_s

    @property
    def end(self) -> End:
        return self.exchanges[-1].end

    @property
    def text(self) -> str:
        return "".join(exchange.text for exchange in self.exchanges)

    @property
    def token_ids(self) -> list[int]:
        return [token for exchange in self.exchanges for token in exchange.token_ids]

    @property
    def arrivals(self) -> list[tuple[float, int]]:
        return [arrival for exchange in self.exchanges for arrival in exchange.arrivals]


def read_records(path: Path) -> list[Record]:
    try:
        return msgspec.json.Decoder(Record).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise UserError(
            f"{path} is not a record from relay bench or python -m tools chaos: {error}"
        ) from None


def write_records(path: Path, records: Iterable[Record]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(records))
