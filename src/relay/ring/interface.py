"""What every kind of stage offers its worker, and the effects that a stage asks the worker to perform."""

from typing import NamedTuple, Protocol

from relay.ring.messages import Admission, Batch, Cached, Commits, Queued, RingStatus, Verdicts
from relay.store.copies import Pages
from relay.store.files import DiskRequest

GatewayId = int  #  One connection from a gateway. The shell numbers them, and never reuses a number.


class Forward(NamedTuple):
    """Send to the next stage. The last stage's next is the first."""

    message: Batch | Verdicts


class Respond(NamedTuple):
    """Send to one gateway, or with `Pages`, to the stage that asked."""

    gateway: GatewayId
    message: Admission | Cached | Commits | Queued | Pages


class Announce(NamedTuple):
    """Send to every gateway."""

    message: RingStatus


Effect = Forward | Respond | Announce | Pages | DiskRequest  # Pages go to the stage's partner.


class Step(NamedTuple):
    """How many rows a step, or its follow-up, has run."""

    rows: int = 0  #  Through the stage's layers.
    noted: int = 0  #  Into the drafter's memory.
    drafted: int = 0  #  Through the drafter.
    share: float = 1  #  Of the stage's layers. A long prompt's chunk goes through them one at a time.


class Stage(Protocol):
    """One stage of one generation of a ring.

    A step has three parts. `step` runs the layers. `finish` sends the result on. `follow_up` runs the
    drafter. They are called in that order, and no message is delivered between them.
    """

    def receive(self, message: Batch | Verdicts, now_s: float) -> list[Effect]:
        """Take a message from the previous stage. If it raises ProtocolError, nothing has changed."""

    def step(self, now_s: float) -> Step | None:
        """Run the layers over the rows that are waiting. None if there are none."""

    def follow_up(self) -> Step:
        """Do the work that the last step's windows need not wait for. A second call does nothing."""

    def finish(self, now_s: float) -> list[Effect]:
        """Send the last step's result on. It will leave at `now_s`, which a time floor may put ahead."""

    def tick(self, now_s: float) -> list[Effect]:
        """Do periodic work. Called at `wake_s` or soon after."""

    @property
    def wake_s(self) -> float: ...
