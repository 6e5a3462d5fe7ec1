"""Bounds the work for one token, in counted units of about a microsecond.

What must always hold: a token is charged the same whatever is cached. Each cached result remembers what it
cost, and is charged once to every token that uses it. So a resumed stream passes wherever the first run did.
A clock stands behind the count, for work that it prices too low. That can end a stream, but decides no token.
"""

import time
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar
from weakref import WeakSet

from relay.grammar.states import TooCostly

UNITS_PER_TOKEN = 200_000
# In all of a process's caches together. A unit of work leaves a hundred bytes at most.
MAX_CACHED_UNITS = 3 * UNITS_PER_TOKEN
SWEEP_UNITS = MAX_CACHED_UNITS // 8

T = TypeVar("T")


class _Meter:
    __slots__ = ("left", "paid")

    def __init__(self, units: int) -> None:
        self.left = units
        self.paid: set[Hashable] = set()


# States are shared, and are stepped by code that knows nothing of work. So the meter belongs to the call.
_meter: ContextVar[_Meter | None] = ContextVar("meter", default=None)


class _OverdueError(Exception):
    """No `GrammarError`, since work that can be done without would go on, to another result."""


class _Deadline:
    """In the thread's processor time, which a busy machine does not use up, but which is slow to read."""

    __slots__ = ("_at_s", "earliest_s")

    def __init__(self, limit_s: float) -> None:
        self._at_s, self.earliest_s = time.thread_time() + limit_s, time.monotonic() + limit_s

    def check(self) -> None:
        if (left_s := self._at_s - time.thread_time()) < 0:
            raise _OverdueError
        self.earliest_s = time.monotonic() + left_s


_deadline: ContextVar[_Deadline | None] = ContextVar("deadline", default=None)


@contextmanager
def time_limit(limit_s: float) -> Iterator[None]:
    """Raises TooCostly at the first charge after that long, however small the charge is."""
    outer = _deadline.set(_Deadline(limit_s))
    try:
        yield
    except _OverdueError:
        raise TooCostly("the schema takes too long for one token") from None
    finally:
        _deadline.reset(outer)


def spend(units: int) -> None:
    if (deadline := _deadline.get()) is not None and time.monotonic() > deadline.earliest_s:
        deadline.check()
    if (meter := _meter.get()) is not None:
        meter.left -= units
        if meter.left < 0:
            raise TooCostly("the schema takes too much work for one token")


def bounded(units: int, job: Callable[..., T], *arguments: Any) -> T:
    """Raises TooCostly if the job spends more."""
    return _metered(_Meter(units), job, arguments)


def attempt(units: int, job: Callable[[], T], otherwise: T) -> T:
    """For work that can be done without. It is charged to the caller, up to `units`."""
    meter = _Meter(units)
    try:
        result = _metered(meter, job, ())
    except TooCostly:
        result, meter.left = otherwise, 0
    spend(units - meter.left)
    return result


def _metered(meter: _Meter, job: Callable[..., T], arguments: tuple[Any, ...]) -> T:
    outer = _meter.set(meter)
    try:
        return job(*arguments)
    finally:
        _meter.reset(outer)


class Cache:
    """Results by key. Unless it `is_permanent`, it may be emptied at any time."""

    __slots__ = ("__weakref__", "_held", "units")

    def __init__(self, *, is_permanent: bool = False) -> None:
        self.units = 0  # What its results cost.
        self._held: dict[Hashable, tuple[Any, int]] = {}
        if not is_permanent:
            _sweeper.caches.add(self)

    def empty(self) -> None:
        self._held, self.units = {}, 0

    def get(self, key: Hashable, build: Callable[..., T], *arguments: Any) -> T:
        meter = _meter.get()
        if (held := self._held.get(key)) is None:
            is_due = meter is not None and key not in meter.paid
            held = self._built(key, meter.left if meter and is_due else UNITS_PER_TOKEN, build, arguments)
        if meter is not None and key not in meter.paid:
            meter.paid.add(key)
            spend(held[1])
        result: T = held[0]
        return result

    def _built(
        self, key: Hashable, units: int, build: Callable[..., Any], arguments: tuple[Any, ...]
    ) -> tuple[Any, int]:
        result = _metered(meter := _Meter(units), build, arguments)
        cost = 1 + units - meter.left
        _sweeper.make_room(cost)
        self.units += cost
        held = self._held[key] = result, cost
        return held


class _Sweeper:
    """Empties the largest caches when all hold too much, however many schemas and tools there are."""

    def __init__(self) -> None:
        self.caches: WeakSet[Cache] = WeakSet()
        self._new_units = 0

    def make_room(self, units: int) -> None:
        self._new_units += units
        if self._new_units < SWEEP_UNITS:
            return
        self._new_units, kept = 0, SWEEP_UNITS
        for cache in sorted(self.caches, key=lambda each: each.units):
            if (kept := kept + cache.units) > MAX_CACHED_UNITS:
                cache.empty()


_sweeper = _Sweeper()
