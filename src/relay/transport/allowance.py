"""A share of the event loop's time, for somebody who is not trusted with all of it."""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager

BURST_S = 0.05  # Of work, which may be done at once after a quiet spell.


class Allowance:
    def __init__(self, share: float) -> None:
        self._share = share
        self._repaid_s = -math.inf  # When the work done so far will have come to no more than the share.

    @property
    def wait_s(self) -> float:
        """Until more work may be done."""
        return max(self._repaid_s - BURST_S / self._share - time.monotonic(), 0)

    def charge(self, work_s: float) -> None:
        self._repaid_s = max(self._repaid_s, time.monotonic()) + work_s / self._share

    @contextmanager
    def charging(self) -> Iterator[None]:
        """By this thread's time on a processor, so that a pause or a busy machine is charged to nobody."""
        began_s = time.thread_time()
        try:
            yield
        finally:
            self.charge(time.thread_time() - began_s)
