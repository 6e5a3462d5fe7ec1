"""What a grammar's guidance and a tenant's history are each worth as drafts, in virtual time.

    python -m experiments.grammar_drafts --workload schemas --without guide

A fixed number of streams is kept in flight. Steps take the profile's modelled cost, whatever the model.
"""

import argparse
import statistics
from pathlib import Path

from relay.model.checkpoint import open_checkpoint
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.speculation.prompt_lookup.history import History
from relay.speculation.tree.grammar_guide import GrammarGuide
from relay.testbed.profile import load_profile
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.synthetic import find_workload
from tools.simulator import Simulation


def leave_out(parts: list[str]) -> None:
    if "history" in parts:
        History.add = lambda *_: None
    if "guide" in parts:
        GrammarGuide.plant = GrammarGuide.check_fresh = GrammarGuide.steer = lambda *_: None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workload", default="schemas")
    parser.add_argument("--requests", type=int, default=64)
    parser.add_argument("--streams", type=int, default=8)
    parser.add_argument("--model", type=Path)
    parser.add_argument("--profile", default="harbourline")
    parser.add_argument("--speculation", type=SpeculationConfig.parse, default="adaptive")
    parser.add_argument("--without", nargs="*", choices=["guide", "history"], default=[])
    arguments = parser.parse_args()
    leave_out(arguments.without)
    requests = find_workload(arguments.workload, 1, arguments.requests, None)
    oracle, checkpoint = prepared_oracle(arguments.model, requests), open_checkpoint(arguments.model)
    requests, tokenizer = list(map(oracle.until_its_end, requests)), checkpoint.tokenizer()
    profile = load_profile(arguments.profile)
    sim = Simulation(
        spares=0,
        profile=profile,
        speculation=arguments.speculation,
        checkpoint=checkpoint,
        poison=False,
        capacity_pages=20_000,
    )
    for request in requests:
        sim.run_until(lambda: sum(not stream.ended() for stream in sim.streams) < arguments.streams)
        prompt = tuple(tokenizer.encode(request.prompt).ids)
        sim.submit_job(Job(request.tenant, prompt, request.max_tokens, request.sampling))
    sim.finish()
    assert [stream.tokens for stream in sim.streams] == [oracle.expected(r).token_ids for r in requests]
    times = [stream.arrivals_s for stream in sim.streams if stream.arrivals_s[-1] > stream.arrivals_s[0]]
    speed = statistics.median((len(each) - each.count(each[0])) / (each[-1] - each[0]) for each in times)
    tally, forced = sim.statuses[-1].tally, oracle.forced_share(requests) or 0
    print(
        f"{speed:.1f} tokens a second; {tally.accepted} of {tally.drafts} drafts right; {forced:.0%} forced"
    )


if __name__ == "__main__":
    main()
