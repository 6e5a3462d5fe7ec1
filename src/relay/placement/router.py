"""Which ring serves a request: the one likeliest to hold its prefix, of those not much busier than the rest.

Load comes first, so no tenant or prompt, however popular, can put more than `OVERLOAD` times the mean
on one ring. A prefix that this gateway has neither placed nor been told of goes by rendezvous hashing, on
which all gateways agree without talking. One that is popular enough to crowd a ring is worth caching on all.
"""

from array import array
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from hashlib import blake2b
from itertools import pairwise
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS
from relay.ring.kv_budget import LEAN_SLOTS
from relay.ring.messages import Job, RingStatus
from relay.speculation.row_weight import NEAR_SLOTS

OVERLOAD = 1.05
SLACK_SEQUENCES = 4  # Among nearly idle rings, a difference in load is not worth a cache miss.
SLACK_S = 1.0  # Nor is a difference in the wait to start, up to this much.
PREFIX_STEP_TOKENS = 16 * PAGE_SLOTS
MAX_REMEMBERED_PREFIXES = 100_000
RECENT_REQUESTS = 512
# A prefix is popular if it was the longest match of more recent requests than the first of these, and they
# make up more than the second as a share of one ring's load.
POPULAR_REQUESTS, POPULAR_SHARE = 2, 0.2


class Candidate(NamedTuple):
    status: RingStatus
    unreported: int  # Requests that this gateway has placed there since `status`.
    round_trip_s: float  # To its first stage.

    @property
    def load(self) -> float:
        return self.status.sequences + self.unreported + self.context_load

    @property
    def context_load(self) -> float:
        """`NEAR_SLOTS` of context cost a ring about as much as one more sequence."""
        return self.status.reserved_pages * PAGE_SLOTS / NEAR_SLOTS

    @property
    def row_s(self) -> float:
        return max((load.cost.row_s for load in self.status.loads), default=0.0)

    def wait_s(self, rows: int) -> float:
        """Until it has run the prompts that it has reported, and `rows` more."""
        return self.round_trip_s + (self.status.waiting_rows + rows) * self.row_s

    def has_room(self, tokens: int) -> bool:
        pages = (self.unreported + 1) * ((tokens + LEAN_SLOTS) // PAGE_SLOTS + 1)
        return self.status.reserved_pages + pages <= self.status.capacity_pages


class Router:
    def __init__(self) -> None:
        self._homes: OrderedDict[bytes, int] = OrderedDict()  # Where each prefix last went, oldest first.
        self._matches: deque[bytes | None] = deque(maxlen=RECENT_REQUESTS)  # Each one's longest known prefix.

    def choose(self, job: Job, rings: Sequence[Candidate]) -> int:
        """One of `rings`, which are all usable."""
        if len(rings) == 1:
            return rings[0].status.ring
        allowed = _lightly_loaded(job, rings)
        prefixes = prefixes_of(job)
        known = [prefix for prefix in reversed(prefixes) if prefix in self._homes]
        self._matches.append(known[0] if known else None)
        if known and self._is_popular(known[0], job, len(rings)):
            ring = min(allowed, key=allowed.__getitem__)
        elif homes := [self._homes[prefix] for prefix in known if self._homes[prefix] in allowed]:
            ring = homes[0]
        else:
            ring = _by_hash(prefixes[0], allowed)
        self._remember(prefixes[1:], ring)
        return ring

    def known_tokens(self, prefixes: Sequence[bytes]) -> int:
        steps = (step for step, prefix in enumerate(prefixes) if prefix in self._homes)
        return PREFIX_STEP_TOKENS * max(steps, default=0)

    def learn(self, prefixes: Sequence[bytes], found_tokens: Mapping[int, int]) -> None:
        """Give a prompt a new home, if a ring says that it has more than was placed, and than its home."""
        known_tokens, most = self.known_tokens(prefixes), max(found_tokens.values(), default=0)
        home = self._homes.get(prefixes[known_tokens // PREFIX_STEP_TOKENS])
        best = [ring for ring, tokens in found_tokens.items() if tokens == most]
        if most > known_tokens and home not in best:
            self._remember(prefixes[-1:], _by_hash(prefixes[0], best))

    def _is_popular(self, prefix: bytes, job: Job, rings: int) -> bool:
        """Whether to spread the prefix over all rings.

        A conversation's never is: each turn matches further.
        """
        count, weight = self._matches.count(prefix), 1 + len(job.prompt) / NEAR_SLOTS
        return count > POPULAR_REQUESTS and count * weight > POPULAR_SHARE * RECENT_REQUESTS / rings

    def _remember(self, prefixes: Sequence[bytes], ring: int) -> None:
        for prefix in prefixes:
            self._homes[prefix] = ring
            self._homes.move_to_end(prefix)
        while len(self._homes) > MAX_REMEMBERED_PREFIXES:
            self._homes.popitem(last=False)


def _by_hash(prefix: bytes, rings: Iterable[int]) -> int:
    return max(rings, key=lambda ring: blake2b(prefix + ring.to_bytes(4)).digest())


def _start_s(job: Job, ring: Candidate) -> float:
    """Until the first token, if nothing is cached and the unreported requests are like this one."""
    return ring.wait_s((ring.unreported + 1) * len(job.prompt))


def _near_the_mean(rings: Sequence[Candidate], load: Callable[[Candidate], float]) -> list[Candidate]:
    bound = OVERLOAD * sum(map(load, rings)) / len(rings) + SLACK_SEQUENCES
    return [ring for ring in rings if load(ring) < bound]


def _lightly_loaded(job: Job, rings: Sequence[Candidate]) -> dict[int, float]:
    """The loads of the rings that may take it."""
    rings = [ring for ring in rings if ring.has_room(len(job.prompt))] or rings
    rings = _near_the_mean(rings, lambda ring: ring.load)
    if len(job.prompt) > NEAR_SLOTS:  # Long contexts slow each other most, so they are spread too.
        rings = _near_the_mean(rings, lambda ring: ring.context_load)
    soonest_s = min(_start_s(job, ring) for ring in rings)
    return {ring.status.ring: ring.load for ring in rings if ring.wait_s(0) <= soonest_s + SLACK_S}


def prefixes_of(job: Job) -> list[bytes]:
    """Names for the tenant's prompt up to its first page, and up to each whole step after that."""
    digest = blake2b(job.tenant.encode(errors="surrogatepass") + b"\0", digest_size=16)
    names, stops = [], range(PREFIX_STEP_TOKENS, len(job.prompt) + 1, PREFIX_STEP_TOKENS)
    for start, stop in pairwise((0, PAGE_SLOTS, *stops)):
        digest.update(array("I", job.prompt[start:stop]))
        names.append(digest.digest())
    return names
