"""Replays a workload on the toy in virtual time, to tune scheduling by.

Steps take their modelled cost and Python's own time is left out, so a run gives the same figures
however busy the machine is. They bound what real processes can do, and are never published as theirs.
"""

from collections import Counter
from collections.abc import Sequence

from relay.model.checkpoint import open_checkpoint
from relay.ring.messages import Job, RingStatus
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from relay.testbed.traffic.record import Exchange, Record
from relay.testbed.traffic.workload import Request
from tools.simulator.client import Stream
from tools.simulator.simulation import Simulation

CAPACITY_PAGES = 75_000
MAX_REPLAY_S = 3600.0
STATUS_WAIT_S = 0.5


def replay(
    requests: Sequence[Request], profile: Profile, speculation: SpeculationConfig
) -> tuple[list[Record], RingStatus]:
    """What the clients got, as a benchmark would record it, and the first stage's last word."""
    checkpoint = open_checkpoint()
    simulation = Simulation(
        spares=0,
        profile=profile,
        speculation=speculation,
        checkpoint=checkpoint,
        poison=False,
        capacity_pages=CAPACITY_PAGES,
    )
    tokenizer = checkpoint.tokenizer()
    for request in requests:
        prompt = tuple(tokenizer.encode(request.prompt, add_special_tokens=False).ids)
        simulation.submit_job(
            Job(request.tenant, prompt, request.max_tokens, request.sampling), after_s=request.at
        )
    simulation.finish(MAX_REPLAY_S)
    simulation.run_for(STATUS_WAIT_S)
    return list(map(_record, requests, simulation.streams)), simulation.statuses[-1]


def _record(request: Request, stream: Stream) -> Record:
    chunks = list(Counter(stream.arrivals_s).items())
    exchange = Exchange(
        "simulated", stream.sent_s, chunks[-1][0], "complete", token_ids=stream.tokens, arrivals=chunks
    )
    return Record(request, [exchange])
