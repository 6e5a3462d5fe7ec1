"""A client's stream. Refused, failed or cut off from its gateway, it resumes from its own copy elsewhere."""

import asyncio
import math
from collections.abc import Callable
from contextlib import closing

from relay.backend.interface import PAGE_SLOTS
from relay.coordinator.rings import Reader
from relay.front import coordinators
from relay.gateway.interface import Progress, StreamError
from relay.grammar.trials import MAX_TRIAL_TOKENS
from relay.placement.terms import Reason
from relay.ring.messages import Job
from tools.simulator.nodes import Front, Gateway
from tools.simulator.virtual_time import Clock, SimulationError, raise_failure

RETRY_S = 0.5
READ_WAIT_S = 10.0
NO_ROOM = Reason.TOO_LARGE, Reason.CACHE_TOO_SMALL  # Each is checked as it comes.


class Stream:
    def __init__(
        self,
        job: Job,
        clock: Clock,
        pick_gateway: Callable[[], Gateway | Front | None],
        at_s: float,
        retries: bool,
        context: float = math.inf,  # The model's, which a trial cannot pass either.
    ) -> None:
        self.job, self.sent_s = job, at_s
        self.tokens: list[int] = []
        self.steered: list[int] = []
        self.arrivals_s: list[float] = []  # Of each token.
        self.failures: list[tuple[float, Reason]] = []
        self.resumes, self.retry_after_s = 0, 0.0
        self._retries, self._context = retries, context
        self.accepted_s: float | None = None  # When it first had a 200.
        self.cancelled = False
        self.stop_after = job.max_tokens  # Any fewer, and its gateway finds a stop string there.
        self.is_out_of_room = False  # It ended with `length`, short of `max_tokens`.
        self.is_too_large = False  # It was refused for good.
        self.is_invalid = False  # It ended with `invalid_output`, as each retry would.
        self.promised_slots = 0  # The largest cache that etcd had shown its gateway, as its answer began.
        self._clock, self._pick_gateway = clock, pick_gateway
        self._handler: asyncio.Task[None] | None = None
        clock.at(at_s, self._send)

    def ended(self) -> bool:
        is_cut = self.cancelled or self.is_out_of_room or self.is_too_large or self.is_invalid
        return is_cut or len(self.tokens) >= self.stop_after

    @property
    def length(self) -> int:
        return len(self.job.prompt) + len(self.tokens)

    @property
    def _reach(self) -> int:
        """The longest that its text can be on a ring, with tentative tokens."""
        grammar = self.job.sampling.grammar
        return self.length + (MAX_TRIAL_TOKENS if grammar and grammar.form else 0)

    def cancel(self) -> None:
        self.cancelled = not self.ended() or self.cancelled
        if self._handler:
            self._handler.cancel()

    def _send(self) -> None:
        if self.ended():
            return
        if gateway := self._pick_gateway():
            self.resumes += bool(self.tokens)
            self._handler = gateway.process.loop.create_task(self._read(gateway))
            self._handler.add_done_callback(raise_failure)
            self._handler.add_done_callback(lambda _: self._clock.after(RETRY_S, self._send))
        else:
            self._clock.after(RETRY_S, self._send)

    async def _read(self, gateway: Gateway | Front) -> None:
        """In a front's process, where its HTTP handler would be. With no fronts, in the coordinator's."""
        if not self.tokens:
            self.promised_slots = _most_slots(gateway)
        try:
            with closing(await gateway.start(self.job, self.tokens)) as reader:
                self.accepted_s = self.accepted_s or self._clock.now_s
                while not self.ended():
                    progress = await _next_progress(reader)
                    fresh, self.is_out_of_room = progress.tokens, progress.is_out_of_room
                    self._clock.record(str(fresh).encode())
                    self.tokens += fresh
                    self.steered += progress.steered
                    self.arrivals_s += [self._clock.now_s] * len(fresh)
                if self.stop_after < self.job.max_tokens and not self.cancelled:
                    reader.finish()
        except StreamError as error:
            self._clock.record(error.reason.encode())
            self.failures.append((self._clock.now_s, error.reason))
            self.retry_after_s, self.cancelled = error.retry_after_s, not self._retries
            self.is_too_large = error.reason is Reason.TOO_LARGE
            self.is_invalid = error.reason is Reason.INVALID_OUTPUT
            if error.reason in NO_ROOM and self._reach < _most_slots(gateway):
                raise SimulationError(f"a stream that a ring could hold failed as {error.reason}") from None
        room_slots = min(max(self.promised_slots, _most_slots(gateway)), self._context)
        if self.is_out_of_room and self._reach < room_slots:
            raise SimulationError(f"an answer was cut at {self.length} tokens, and called finished")


async def _next_progress(reader: Reader | coordinators.Stream) -> Progress:
    if isinstance(reader, coordinators.Stream):
        return await reader.read(READ_WAIT_S)
    while not (progress := reader.take()):
        reader.on_news = (news := asyncio.Event()).set
        await news.wait()
    return progress


def _most_slots(gateway: Gateway | Front) -> int:
    """By the account of the coordinator that knows of the fewest."""
    pages = ([plan.capacity_pages for plan in view.plans.values() if plan.stages] for view in gateway.views)
    return PAGE_SLOTS * min(max(each, default=0) for each in pages)
