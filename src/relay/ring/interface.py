"""The shape that all stages share, and the effects they ask their shell for."""

from typing import NamedTuple, Protocol

from relay.ring.messages import Admission, Batch, Commits, Pages, Queued, RingStatus, Verdicts

GatewayId = int  # One connection from a gateway. The shell numbers them, and never reuses a number.


class Forward(NamedTuple):
    """To the next stage. After the last comes the first."""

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


class Step(NamedTuple):
    """How many rows a step, or its follow-up, has run."""

    rows: int = 0  # Through the stage's layers.
    noted: int = 0  # Into the drafter's memory.
    drafted: int = 0  # Through the drafter.


class Stage(Protocol):
    """One stage in one generation. Its shell calls `step`, and `finish` once the step's time is up.

    Messages may arrive between the two, but only after `follow_up`, which may come before or after `finish`.
    """

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        """Take what the stage before sent. Raises ProtocolError, having changed nothing."""

    def step(self, now_s: float) -> Step | None:
        """Run what is waiting. None if nothing is."""

    def follow_up(self) -> Step:
        """Do the part of the last step that its windows need not wait for, unless that is done."""

    def finish(self, now_s: float) -> list[Effect]: ...

    def tick(self, now_s: float) -> list[Effect]:
        """Called at `wake_s` or soon after."""

    @property
    def wake_s(self) -> float: ...
