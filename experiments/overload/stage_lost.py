"""Floods a local cluster at twice and then four times its capacity, and kills a stage in each flood.

    python -m experiments.overload.stage_lost [--gateways 3] [--seed 1]

The toy is slowed to 6 requests a second, so the modelled ring fills before real cores do. Beside 40 uneven
tenants, a quiet one asks every 10 s, and so does a new one. Every output is compared with the reference.
Give it five quiet cores or more. It exits 1 if a figure misses its bound.
"""

import argparse
import asyncio
import os
import random
import signal
import sys
import time

import aiohttp
import numpy as np
import uvloop

from experiments.overload import figures
from experiments.overload.client import ask, body, count_exact, source_text
from experiments.overload.figures import OUTPUT_TOKENS, Outcome, Phase
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options

PROFILE, CAPACITY, MAX_QUEUE_S = "harbourline,layer_row_us=200", 6.0, 10
KILL_AT = 0.7  # Of each flood.
FILLING_S = 30  # An empty ring spends most of this on prompts.
LIGHT_EVERY_S = 5
LEAST = {"share of the ring's tokens/s, once full": 0.9}
MOST = {
    "errors after a 200": 0,
    "light requests not served": 0,
    "longest gap s": 3.5,
    "first p99 s": 15,
    "longest first s": 27,
}


def requests(phases: list[Phase], seed: int) -> list[tuple[float, dict]]:
    text, flood_s = source_text(None), list(figures.arrivals_s(phases, CAPACITY, seed))
    light_s = range(1, int(phases[-1].stop_s), LIGHT_EVERY_S)
    users = [{}] * len(flood_s) + [{"user": "quiet" if at_s % 2 else f"new-{at_s}"} for at_s in light_s]
    return [(at_s, body(n, text, seed) | users[n]) for n, at_s in enumerate([*flood_s, *light_s])]


async def flood(
    cluster: LocalCluster, asked: list[tuple[float, dict]], kills: dict[float, int]
) -> list[Outcome]:
    urls, zero_s = cluster.gateway_urls, time.time() + 1

    async def send(number: int) -> Outcome:
        await asyncio.sleep(zero_s + asked[number][0] - time.time())
        return await ask(http, urls[number % len(urls)], asked[number][1], zero_s, number)

    async def kill() -> None:
        for at_s, stage in kills.items():
            await asyncio.sleep(zero_s + at_s - time.time())
            nodes = await asyncio.to_thread(cluster.status)
            (node,) = (each for each in nodes if (each["role"], each["stage"]) == ("stage", stage))
            os.kill(node["pid"], signal.SIGKILL)

    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http:
        return (await asyncio.gather(kill(), *map(send, range(len(asked)))))[1:]


def judge(outcomes: list[Outcome], light: list[Outcome], phase: Phase) -> bool:
    found = figures.figures(outcomes, phase)
    full = figures.figures(outcomes, phase._replace(start_s=max(phase.start_s, FILLING_S)))
    sent = [each for each in outcomes if phase.start_s <= each.sent_s < phase.stop_s]
    light = [each for each in light if phase.start_s <= each.sent_s < phase.stop_s]
    shown = {name: found[name] for name in ("tokens/s", "completed/s", "first p99 s", "longest gap s")} | {
        "share of the ring's tokens/s, once full": full["tokens/s"] / (CAPACITY * OUTPUT_TOKENS),
        "longest first s": max(each.wait_s for each in sent if each.tokens),
        "errors after a 200": sum(each.end not in ("complete", "refused", "HTTP 503") for each in sent),
        "503s": sum(each.end == "HTTP 503" for each in sent),
        "light requests not served": sum(each.end != "complete" for each in light),
        "their longest wait s": max(each.wait_s for each in light),
        "429s over 1 s": np.mean([each.wait_s > 1 for each in sent if each.end == "refused"] or [0]),
    }
    misses = [name for name, x in shown.items() if not LEAST.get(name, x) <= x <= MOST.get(name, x)]
    print(f"{phase.multiple:g}x:", *(f"{n} {x:.3g}{' MISSES' * (n in misses)};" for n, x in shown.items()))
    return not misses


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--phases", default="2:110,4:90", help="MULTIPLE:SECONDS,...")
    parser.add_argument("--min-stream-speed", type=float, default=0)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    given = parser.parse_args()

    phases, rng = figures.phases_of(given.phases), random.Random(given.seed)
    asked = requests(phases, given.seed)
    kills = {start_s + KILL_AT * (stop_s - start_s): rng.randrange(4) for _, start_s, stop_s in phases}
    flags = {"gateways": given.gateways, "min_stream_speed": given.min_stream_speed}
    with local_cluster(Options(profile=PROFILE, max_queue_s=MAX_QUEUE_S, **flags)) as cluster:
        outcomes = uvloop.run(flood(cluster, asked, kills))
    light = [each for each in outcomes if not asked[each.number][1]["user"].startswith("t")]
    verdicts = [judge(outcomes, light, phase) for phase in phases]
    begun = [each for each in outcomes if each.tokens]
    spans_s = [each.arrivals_s[-1] - each.arrivals_s[0] for each in begun if each.end == "complete"]
    print(
        f"killed stages {list(kills.values())}; median speed {(OUTPUT_TOKENS - 1) / np.median(spans_s):.2f}"
    )
    exact = count_exact(None, [asked[each.number][1] for each in begun], begun)
    print(f"{exact} of {len(begun)} outputs equal the reference")
    return int(not all(verdicts) or exact < len(begun))


if __name__ == "__main__":
    sys.exit(main())
