"""A client's stream. Refused, failed or cut off from its gateway, it resumes from its own copy elsewhere."""

from collections.abc import Callable

from relay.gateway.interface import Reason
from relay.gateway.record import Record
from relay.ring.messages import Job
from relay.testbed.simulator.gateway import Gateway
from relay.testbed.simulator.world import Clock

RETRY_S = 0.5


class Stream:
    def __init__(
        self, job: Job, clock: Clock, pick_gateway: Callable[[], Gateway | None], at_s: float
    ) -> None:
        self.job, self.sent_s = job, at_s
        self.tokens: list[int] = []
        self.arrivals_s: list[float] = []  # Of each token.
        self.failures: list[tuple[float, Reason]] = []
        self.resumes = 0
        self.cancelled = False
        self._clock, self._pick_gateway = clock, pick_gateway
        self._open: tuple[Gateway, Record] | None = None
        clock.at(at_s, self._send)

    def ended(self) -> bool:
        return self.cancelled or len(self.tokens) >= self.job.max_tokens

    def cancel(self) -> None:
        self.cancelled = not self.ended() or self.cancelled
        self._hang_up()

    def _send(self) -> None:
        if self.ended():
            return
        if gateway := self._pick_gateway():
            self.resumes += bool(self.tokens)
            self._open = gateway, gateway.start(self.job, self.tokens, self._read)
        else:
            self._clock.after(RETRY_S, self._send)

    def _read(self, record: Record | None) -> None:
        if record:
            fresh = record.tokens[len(self.tokens) :]
            self._clock.record(f"{fresh} {record.failure}".encode())
            self.tokens += fresh
            self.arrivals_s += [self._clock.now_s] * len(fresh)
            if record.failure:
                self.failures.append((self._clock.now_s, record.failure))
        if record is None or record.failure or self.ended():
            self._hang_up()
            self._clock.after(RETRY_S, self._send)

    def _hang_up(self) -> None:
        if self._open:
            (gateway, record), self._open = self._open, None
            gateway.close(record)
