"""How many tokens a second can one gateway's machine stream? **The rings are hollow:** see `tools.scale`.

    .venv/bin/python -m experiments.fronts.throughput --cores 0-3 --others 4-11 [--streams 250,500] [-- FLAGS]

A real `relay serve --no-worker` has `--cores` to itself, with its agent and etcd. Chats of 400 tokens, with
prompts of 250, follow each other on every connection, and the rings give each 20 tokens a second.

A gateway that falls behind sends several tokens in an event, and so can pass almost any number of them late.
So a load is *sustained* only if 95% of its tokens come, and 99% of events within 0.1 s of their time.
"""

import argparse
import os
from contextlib import ExitStack

from relay.system.processes import temporary_folder
from tools.scale.cluster import HollowCluster, Layout
from tools.scale.options import SITES, Pace, Traffic
from tools.scale.outcomes import speed
from tools.scale.run import Load, await_forming, sleep_until
from tools.scale.usage import Meter

LAYOUT = Layout(rings=8, gateways=1, workers=8, sites=SITES[:1], stages=1)
PACE = Pace(tokens_per_s=20, tokens_at_once=1)  # One to a commit is the most work for a gateway.
TENANTS = 1000


def measure(cluster: HollowCluster, streams: int, processes: int) -> float:
    """Returns the tokens a second, or zero if they were not sustained."""
    traffic = Traffic(streams=streams, seconds=10, ramp_s=8, output_tokens=400, prompt_chars=700)
    load = Load(cluster, traffic, PACE, processes)
    sleep_until(load.steady.start)
    meter = Meter()
    sleep_until(load.steady.stop)
    used, outcomes = meter.read(), load.outcomes()
    running = sum(second in load.steady for each in outcomes for second in each.held) / traffic.seconds
    per_s = running * speed(outcomes, load.steady)
    late = sum(each.late_events for each in outcomes) / max(sum(each.events for each in outcomes), 1)
    errors = sum(each.is_wrong or bool(each.troubles) for each in outcomes)
    cores = " ".join(f"{kind} {use.cores:.2f}" for kind, use in used.items())
    print(f"{streams}: {per_s:.0f} tokens/s, {late:.1%} late, {errors} errors; cores: {cores}", flush=True)
    return per_s * (per_s >= 0.95 * streams * PACE.tokens_per_s and late <= 0.01 and not errors)


def cores_in(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cores", type=cores_in, required=True)
    parser.add_argument("--others", type=cores_in, required=True)
    parser.add_argument("--streams", default="300,450,600,750,900,1200,1800,2400,3000,3600,4500,6000")
    parser.add_argument("flags", nargs="*")
    given = parser.parse_args()
    with ExitStack() as stack:
        cluster = HollowCluster(stack.enter_context(temporary_folder("-relay")), LAYOUT, stack)
        os.sched_setaffinity(0, given.cores)
        cluster.start_gateways(TENANTS, given.flags)
        os.sched_setaffinity(0, given.others)
        cluster.start_workers(PACE, None)
        await_forming(cluster, print)
        clients, rates = max(len(given.others) - 1, 1), list[float]()
        for streams in map(int, given.streams.split(",")):
            rates.append(measure(cluster, streams, clients))
            if rates[-2:] == [0, 0]:
                break
    print(f"sustained {max(rates):.0f} tokens/s")


if __name__ == "__main__":
    main()
