"""The options that the whole run and its parts share."""

from dataclasses import dataclass
from enum import StrEnum
from typing import Annotated

from typer import Option

SITES = ("sydney", "melbourne", "perth", "brisbane", "adelaide", "hobart", "darwin", "canberra")


class Loss(StrEnum):
    NOTHING = "nothing"
    STAGE = "stage"
    COORDINATOR = "coordinator"  # Its front survives, and its agent starts it again.
    GATEWAY = "gateway"
    CELL = "cell"  # All its workers.
    ETCD = "etcd"  # All its members, which every cell shares.
    TIME = "time"  # That of a cell's gateways, which are starved for a third of the run.


@dataclass(frozen=True, kw_only=True)
class Pace:
    """How fast a hollow ring answers each stream, however many it has."""

    tokens_per_s: Annotated[float, Option(min=1, max=1000, help="Each stream's speed.")] = 12
    # A real ring sends about 1.2. With 4, one machine of 32 cores can carry 12,800 streams.
    tokens_at_once: Annotated[int, Option(min=1, max=16, help="Tokens in each commit, and so event.")] = 2

    @property
    def interval_s(self) -> float:
        return self.tokens_at_once / self.tokens_per_s


@dataclass(frozen=True, kw_only=True)
class Limited:
    """The tenants that get limits, too high to be reached."""

    limited: Annotated[int, Option(min=0, help="So many of the largest tenants get limits.")] = 0
    limit_every: Annotated[int, Option(min=0, help="One in so many of all tenants gets limits.")] = 0


@dataclass(frozen=True, kw_only=True)
class Traffic:
    streams: Annotated[int, Option(min=0, help="Kept in flight. With 0, the idle cost is measured.")] = 200
    seconds: Annotated[int, Option(min=1, help="How long all of them run, after the ramp.")] = 30
    ramp_s: Annotated[int, Option(min=0, help="The streams begin evenly over this time.")] = 15
    surge_s: Annotated[
        int, Option(min=0, help="After a third of --seconds, twice the streams for so long.")
    ] = 0
    # Off, so that resumes take the costlier way: their tokens are first generated again, at a stream's speed.
    # Turn it on to measure the gaps that Relay's own client would see (journal/fifty-thousand-streams.md).
    fingerprints: Annotated[bool, Option(help="Resume with the reply's id and system_fingerprint.")] = False
    output_tokens: Annotated[int, Option(min=4, max=4000, help="An answer's length, give or take.")] = 500
    prompt_chars: Annotated[int, Option(min=1, max=10_000, help="A prompt's length.")] = 1600
