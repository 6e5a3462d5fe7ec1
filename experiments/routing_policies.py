"""Compares routing policies on a synthetic trace of skewed tenants. See journal/routing.md.

Eight rings hold 2,400 requests, and the oldest ends as each new one arrives. A request is one turn of a
conversation: its tenant's 1,024-token preamble, and 512 tokens for each turn so far. One tenant sends a
quarter of them. Four gateways see loads that are up to 40 requests old, and a conversation keeps to one
gateway. Each ring caches 1.2 million tokens, and evicts the least recently used.
"""

import random
from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Iterator, Sequence
from hashlib import blake2b

from relay.backend.interface import Sampling
from relay.placement.router import Candidate, Router
from relay.ring.messages import Job, RingStatus

RINGS, GATEWAYS, IN_FLIGHT, REQUESTS, STALE_REQUESTS = 8, 4, 2400, 20_000, 40
BLOCK, CACHED_BLOCKS, CONVERSATIONS, TURNS = 512, 2344, 1500, 6
TENANT_SHARES = [0.25] + [0.75 / 4.88 / rank for rank in range(2, 201)]

Policy = Callable[[Job, Sequence[Candidate]], int]


def least_loaded(job: Job, rings: Sequence[Candidate]) -> int:
    return min(rings, key=lambda ring: ring.load).status.ring


def by_tenant(job: Job, rings: Sequence[Candidate]) -> int:
    return blake2b(job.tenant.encode()).digest()[0] % RINGS


def bounded_without_memory(job: Job, rings: Sequence[Candidate]) -> int:
    return Router().choose(job, rings)


def trace(rng: random.Random) -> Iterator[tuple[int, Job]]:
    def begin() -> tuple[int, int, list[int]]:
        (tenant,) = rng.choices(range(len(TENANT_SHARES)), TENANT_SHARES)
        return rng.randrange(GATEWAYS), tenant, [2 * tenant, 2 * tenant + 1]

    conversations = [begin() for _ in range(CONVERSATIONS)]
    for number in range(REQUESTS):
        index = rng.randrange(CONVERSATIONS)
        gateway, tenant, blocks = conversations[index]
        blocks.append(1000 + number)
        prompt = tuple(block for block in blocks for _ in range(BLOCK))
        yield gateway, Job(str(tenant), prompt, 1, Sampling(0))
        if len(blocks) == 2 + TURNS:
            conversations[index] = begin()


def replay(policies: Sequence[Policy]) -> str:
    caches: list[OrderedDict[int, None]] = [OrderedDict() for _ in range(RINGS)]
    in_flight: deque[int] = deque(maxlen=IN_FLIGHT)
    hits = blocks = peak = 0
    for number, (gateway, job) in enumerate(trace(random.Random(0))):
        if number % STALE_REQUESTS == 0:
            loads, unreported = Counter(in_flight), Counter()
            peak = max([peak, *loads.values()])
        statuses = [RingStatus(r, 1, loads[r], capacity_pages=10**9) for r in range(RINGS)]
        ring = policies[gateway](job, [Candidate(s, unreported[gateway, s.ring], 0) for s in statuses])
        unreported[gateway, ring] += 1
        in_flight.append(ring)
        cache = caches[ring]
        for block in reversed(job.prompt[::BLOCK]):
            hits, blocks = hits + (block in cache), blocks + 1
            cache[block] = None
            cache.move_to_end(block)
        while len(cache) > CACHED_BLOCKS:
            cache.popitem(last=False)
    return f"busiest ring {peak * RINGS / IN_FLIGHT:.2f} of the mean, {hits / blocks:.0%} of prompt cached"


if __name__ == "__main__":
    for policy in (least_loaded, by_tenant, bounded_without_memory):
        print(policy.__name__, replay([policy] * GATEWAYS))
    print("Router", replay([Router().choose for _ in range(GATEWAYS)]))
