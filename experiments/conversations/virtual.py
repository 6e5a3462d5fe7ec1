"""1,000 conversations of 100,000 tokens on 34 rings, in virtual time. See journal/routing.md.

    python -m experiments.conversations.virtual

Gateways, schedulers and prefix caches are the real ones. Each ring is one hollow stage: it keeps its pages'
accounts and takes a modelled time, but does no arithmetic. Halfway through, every gateway is restarted.
"""

import argparse
from collections import Counter
from statistics import fmean, median, quantiles

from relay.control import wire
from relay.control.links import Links
from relay.ring.messages import Lookup
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import Profile
from tools.simulator import Simulation
from tools.simulator.conversations import Agents, Turns, hollow
from tools.simulator.models import tiny_checkpoint

PROFILE = Profile(hops_ms=(7, 24, 30, 8), layer_step_ms=100, layer_row_us=80)  # A step stands for a trip.
lookups: Counter[bytes] = Counter()  # The bytes that each turn has sent.


def count_lookups() -> None:
    send = Links.send

    def counting(links: Links, peer, message, *rest) -> None:
        if isinstance(message, Lookup):
            lookups[message.name] += len(wire.encode(message))
        send(links, peer, message, *rest)

    Links.send = counting


def report(name: str, turns: Turns) -> Turns:
    print(
        f"{name}: {1 - turns.computed_rows / turns.input_tokens:.1%} cached,"
        f" {turns.computed_rows / turns.new_tokens:.2f} rows for each new token;"
        f" first token {median(turns.first_token_s):.2f} s"
        f" (p99 {quantiles(turns.first_token_s, n=100)[-1]:.1f}),"
        f" {median(turns.tokens_per_s):.1f} tokens/s;"
        f" lookups {median(lookups.values()) / 1000:.1f} KB a turn (most {max(lookups.values()) / 1000:.1f})",
        flush=True,
    )
    lookups.clear()
    return turns


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    sizes = {"rings": 34, "gateways": 4, "conversations": 1000, "tokens": 100_000, "turns": 20, "seed": 0}
    for name, default in (sizes | {"pages": 300_000}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument(
        "--raw", action="store_true", help="Prompts are no chats, so their openings are unknown."
    )
    asked = parser.parse_args()
    count_lookups()
    sim = Simulation(
        seed=asked.seed,
        stages=1,
        rings=asked.rings,
        spares=0,
        gateway_count=asked.gateways,
        profile=PROFILE,
        speculation=SpeculationConfig("off"),
        checkpoint=tiny_checkpoint(context=2**18, layers=1),
        after_loading=hollow,
        poison=False,
        capacity_pages=asked.pages,
        disk_bytes=0,
    )
    sizes = asked.conversations, asked.tokens // 5, asked.tokens
    agents = Agents(sim, *sizes, are_chats=not asked.raw, keeps_streams=False)
    prefill_s = asked.conversations * asked.tokens * PROFILE.layer_row_us / 1e6 / asked.rings
    parts = [
        report("first turns", agents.talk(1, prefill_s)),
        report("later turns", agents.talk(asked.turns // 2)),
    ]
    for name in sim.gateways:
        sim.crash(name)
        sim.restart(name)
    sim.run_until(lambda: sim.is_whole)
    parts.append(report("after the gateways' restart", agents.talk(asked.turns // 2)))
    cached = 1 - sum(part.computed_rows for part in parts) / sum(part.input_tokens for part in parts)
    served = [status.tally.committed for status in sim.statuses]
    print(f"in all: {cached:.1%} cached; the busiest ring made {max(served) / fmean(served):.2f} of the mean")


if __name__ == "__main__":
    main()
