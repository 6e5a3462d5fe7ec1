"""The shape that head, stage and tail share, and the effects they ask their shell for."""

from typing import NamedTuple, Protocol

from relay.ring.messages import Admission, Batch, Commits, Pages, Queued, RingStatus, Verdicts

GatewayId = int  # One connection from a gateway. The shell numbers them, and never reuses a number.


class Forward(NamedTuple):
    """To the next stage. The tail's next stage is the head."""

    message: Batch | Verdicts


class ToTwin(NamedTuple):
    message: Pages


class Reply(NamedTuple):
    gateway: GatewayId
    message: Admission | Commits | Queued


class Announce(NamedTuple):
    """To every gateway."""

    message: RingStatus


Effect = Forward | ToTwin | Reply | Announce


class Work(NamedTuple):
    """What a step ran, in layers: how many it passed through, and the rows through each, summed."""

    layer_steps: float = 0
    layer_rows: float = 0

    def plus(self, layers: float, rows: int) -> "Work":
        return self.joined(Work(layers, layers * rows)) if rows else self

    def joined(self, other: "Work") -> "Work":
        return Work(self.layer_steps + other.layer_steps, self.layer_rows + other.layer_rows)


class Step(NamedTuple):
    work: Work  # `finish` is due once this has had its time.
    afterwards: Work = Work()  # The next step waits for this too, but this one's windows need not.


class Machine(Protocol):
    """One stage in one generation. Its shell calls `step`, and `finish` once the step's time is up.

    Messages may arrive between the two.
    """

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        """Take what the stage before sent. Raises ProtocolError, having changed nothing."""

    def step(self, now_s: float) -> Step | None:
        """Run what is waiting. None if nothing is."""

    def finish(self, now_s: float) -> list[Effect]: ...

    def tick(self, now_s: float) -> list[Effect]:
        """Called at `wake_s` or soon after."""

    @property
    def wake_s(self) -> float: ...
