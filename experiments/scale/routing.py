"""How evenly does the router spread the mixed workload, and what do the rings find cached? Counts only.

    python -m experiments.scale.routing

The oldest request ends as each new one arrives. Gateways see loads that are a few tenths of a second old.
"""

import random
from collections import Counter, deque
from collections.abc import Callable, Iterator
from statistics import fmean

from experiments.scale.mix import AGENTS_OWN_TOKENS, KINDS, LARGE_SHARE, SHARED_TOKENS, TENANTS_A_CLIENT
from relay.backend.interface import PAGE_SLOTS, Sampling
from relay.placement.router import Candidate, Router
from relay.ring.messages import Job, RingStatus

STREAMS_A_RING, LAPS, CAPACITY_PAGES = 300, 4, 75_000
HALF_AN_ANSWER_TOKENS = 250
CACHED_REQUESTS = 1000  # A prefix is evicted once its ring has taken this many others.
STALE_REQUESTS_A_RING = 2


def jobs(rings: int) -> Iterator[tuple[str, Job]]:
    rng = random.Random(0)
    for number in range(1, LAPS * rings * STREAMS_A_RING):
        (rank,) = rng.choices(range(TENANTS_A_CLIENT), [1 / (1 + n) for n in range(TENANTS_A_CLIENT)])
        tenant = "large" if rng.random() < LARGE_SHARE else f"{rng.randrange(rings)}.{rank}"
        (kind,) = rng.choices(list(KINDS), list(KINDS.values()))
        own = AGENTS_OWN_TOKENS if kind == "agent" else min(round(rng.lognormvariate(6.1, 0.65)), 3000)
        prompt = (SHARED_TOKENS[kind],) * SHARED_TOKENS[kind] + (10_000 + number,) * own
        yield kind, Job(tenant, prompt, 1, Sampling(number))


def replay(rings: int, gateways: int, new_router: Callable[[], Router] = Router) -> str:
    routers, caches = [new_router() for _ in range(gateways)], [{} for _ in range(rings)]
    flying, streams, agents, pages, taken = deque(), Counter(), Counter(), Counter(), Counter()
    hits, peaks = {kind: [] for kind in KINDS}, []
    for number, (kind, job) in enumerate(jobs(rings)):
        if number % (STALE_REQUESTS_A_RING * rings) == 0:
            unreported = Counter()
            statuses = [
                RingStatus(r, 1, streams[r], reserved_pages=pages[r], capacity_pages=CAPACITY_PAGES)
                for r in range(rings)
            ]
        gateway = number % gateways
        ring = routers[gateway].choose(job, [Candidate(s, unreported[gateway, s.ring], 0) for s in statuses])
        unreported[gateway, ring] += 1
        flying.append((ring, kind, (len(job.prompt) + HALF_AN_ANSWER_TOKENS) // PAGE_SLOTS))
        is_steady = len(flying) > rings * STREAMS_A_RING
        for sign, (where, what, held) in [(1, flying[-1]), *([(-1, flying.popleft())] if is_steady else [])]:
            streams[where] += sign
            agents[where] += sign * (what == "agent")
            pages[where] += sign * held
        taken[ring] += 1
        if is_steady:
            hits[kind].append(
                caches[ring].get((job.tenant, kind), -CACHED_REQUESTS) > taken[ring] - CACHED_REQUESTS
            )
            peaks.append([max(each.values()) for each in (streams, agents, pages)])
        caches[ring][job.tenant, kind] = taken[ring]
    most_streams, most_agents, most_pages = map(fmean, zip(*peaks, strict=True))
    return (
        f"{rings} rings, most: {most_streams:.0f} streams, {most_agents:.0f} agents, {most_pages:.0f} pages;"
        f" prefixes cached: {fmean(hits['agent']):.0%} of agents', {fmean(hits['shared']):.0%} of others"
    )


if __name__ == "__main__":
    print(replay(rings=1, gateways=4), replay(rings=34, gateways=16), sep="\n")
