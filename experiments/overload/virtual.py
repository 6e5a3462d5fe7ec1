"""The same in virtual time, on a tiny model whose steps cost about what SmolLM2's do on eight cores.

    python -m experiments.overload.virtual [--standby] [--max-queue-s 10] [--kill-at-s 240] [--scale 4]

`--scale` makes rows that many times dearer, so that there are fewer to simulate. Nothing here costs a
process the time to read its messages, so it cannot show an event loop that is too busy.
"""

import argparse
import random
from collections import Counter

from msgspec.structs import replace

from experiments.overload import figures
from experiments.overload.figures import OUTPUT_TOKENS, PROMPT_TOKENS, Outcome
from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.speculation.config import SpeculationConfig
from relay.testbed.profile import DEFAULT_PROFILE, load_profile
from tools.simulator import Simulation
from tools.simulator.client import Stream

ROW_US, STEP_MS = 100, 3
CAPACITY = 25  # Completions a second, of one ring at that cost.
SAMPLE = 20


def watch(sim: Simulation, stream: Stream, hang_up_s: float | None, hung_up: dict[Stream, float]) -> None:
    """A client that is refused does not ask again."""
    silent_s = sim.clock.now_s - (stream.arrivals_s or [stream.sent_s])[-1]
    if not stream.ended() and hang_up_s and silent_s > hang_up_s:
        hung_up[stream] = sim.clock.now_s
    if stream.failures or stream in hung_up:
        stream.cancel()
    elif not stream.ended():
        sim.clock.after(0.45, lambda: watch(sim, stream, hang_up_s, hung_up))


def outcome(number: int, stream: Stream, hung_up: dict[Stream, float], zero_s: float) -> Outcome:
    if stream.failures:
        ended_s, reason = stream.failures[0]
        end = "refused" if reason == "full" else str(reason)
    else:
        ended_s, end = (
            (hung_up[stream], "hung up") if stream in hung_up else (stream.arrivals_s[-1], "complete")
        )
    arrivals_s = [at_s - zero_s for at_s in stream.arrivals_s]
    return Outcome(number, stream.sent_s - zero_s, ended_s - zero_s, end, arrivals_s)


def run(options) -> list[Outcome]:
    sim = Simulation(
        profile=replace(
            load_profile(DEFAULT_PROFILE), layer_step_ms=STEP_MS, layer_row_us=ROW_US * options.scale
        ),
        speculation=SpeculationConfig.parse(options.speculation),
        standby=options.standby,
        gateway_count=options.gateways,
        capacity_pages=int(options.pages / options.scale),
        poison=False,
        **({"max_queue_s": options.max_queue_s} if options.max_queue_s else {}),
    )
    sim.run_for(3)
    rng, zero_s, plans, hung_up = random.Random(options.seed), sim.clock.now_s, sim.plans, {}
    capacity = CAPACITY / options.scale * (1 + options.standby)
    for at_s in figures.arrivals_s(figures.phases_of(options.phases), capacity, options.seed):
        prompt = tuple(rng.choices(range(sim.checkpoint.config.vocabulary), k=PROMPT_TOKENS))
        tenant = {"uneven": figures.tenant(rng), "one": "one", "all new": str(at_s)}[options.tenants]
        stream = sim.submit_job(Job(tenant, prompt, OUTPUT_TOKENS, Sampling(rng.getrandbits(64))), at_s)
        sim.clock.after(at_s + 0.1, lambda stream=stream: watch(sim, stream, options.hang_up_s, hung_up))
    if options.kill_at_s:
        sim.clock.after(options.kill_at_s, lambda: sim.crash(sim.stage(2)))
    sim.finish(limit_s=2000)
    for stream in rng.sample(sim.streams, SAMPLE):
        assert stream.tokens == sim.unsplit(stream.job)[: len(stream.tokens)]
    counts = sum((Counter(gateway.placement_counts._asdict()) for gateway in sim.every_gateway), Counter())
    preemptions = sum(status.tally.preemptions for status in sim.statuses)
    print(f"{dict(counts)}, {preemptions} preemptions, {'no' if sim.plans == plans else 'a'} stage replaced")
    return [outcome(number, stream, hung_up, zero_s) for number, stream in enumerate(sim.streams)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--phases", default="0.5:60,2:120,4:120,0.5:60", help="MULTIPLE:SECONDS,...")
    parser.add_argument("--max-queue-s", type=float)
    parser.add_argument("--hang-up-s", type=float)
    parser.add_argument("--kill-at-s", type=float)
    # Off as `ServingOptions.standby` is, which says why. Turn it on to flood twins. See journal/twins.md.
    parser.add_argument("--standby", action="store_true")
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--tenants", choices=["uneven", "one", "all new"], default="uneven")
    parser.add_argument("--speculation", default="off")
    parser.add_argument("--pages", type=int, default=75_000, help="Of KV cache, before scaling.")
    parser.add_argument("--scale", type=float, default=4)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    figures.report(run(options), figures.phases_of(options.phases))


if __name__ == "__main__":
    main()
