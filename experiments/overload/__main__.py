"""Offers a running cluster multiples of its capacity, and checks a sample of what it returns.

    python -m experiments.overload --url URL --model smollm2.gguf [--capacity 25] [--hang-up-s 30]

Without `--capacity` it first measures that, with a fixed number of streams. Prompts are new text from
Python's own source. It needs only the HTTP API, so it drives older versions too.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import aiohttp
import httpx
import uvloop

from experiments.overload import figures
from experiments.overload.client import ask, body, count_exact, source_text
from experiments.overload.figures import OUTPUT_TOKENS, Outcome, Phase


async def clients(options, text, zero_s, until_s, starts: list[tuple[int, float]]) -> list[Outcome]:
    """Each asks at its time, and then again and again while `until_s` has not passed."""
    outcomes = []

    async def client(number: int, at_s: float) -> None:
        await asyncio.sleep(zero_s + at_s - time.time())
        for lap in itertools.count(bool(until_s)):
            asked = body(serial := number + 10**6 * lap, text, options.seed)
            outcomes.append(await ask(http, options.url, asked, zero_s, serial, options.hang_up_s))
            if time.time() - zero_s >= until_s:
                return
            await asyncio.sleep(outcomes[-1].end != "complete")

    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http:
        await asyncio.gather(*itertools.starmap(client, starts))
    return outcomes


def run_clients(*arguments) -> list[Outcome]:
    return uvloop.run(clients(*arguments))


def offer(options, text: list[int], starts_s: list[float], until_s: float = 0) -> list[Outcome]:
    starts, count = list(enumerate(starts_s)), options.processes
    with ProcessPoolExecutor(count, multiprocessing.get_context("fork")) as pool:
        run = partial(run_clients, options, text, time.time() + 1, until_s)
        return list(itertools.chain(*pool.map(run, (starts[index::count] for index in range(count)))))


def measure_capacity(options, text: list[int]) -> float:
    """The best of the steady figures, each from the second half of its run."""
    best, seconds = 0.0, options.capacity_s
    for streams in map(int, options.streams.split(",")):
        options.seed += 1
        outcomes = offer(options, text, [seconds / 3 * each / streams for each in range(streams)], seconds)
        found = figures.figures(outcomes, Phase(1, seconds / 2, seconds))
        print(f"{streams} streams:", *(f"{name} {value:.2f};" for name, value in found.items()), flush=True)
        best = max(best, found["tokens/s"] / OUTPUT_TOKENS)
    options.seed += 1
    return best


def counts(url: str) -> tuple[Counter[str], dict]:
    """The gateway's counters, and the generation of each ring."""
    totals: Counter[str] = Counter()
    for line in httpx.get(f"{url}/metrics", timeout=60, trust_env=False).text.splitlines():
        name = line.partition("{")[0].partition(":")[2].removesuffix("_total")
        if name in ("recoveries", "hedges", "moves", "num_preemptions", "disagreements"):
            totals[name] += round(float(line.split()[-1]))
    rings = httpx.get(f"{url}/status", timeout=60, trust_env=False).json()["rings"]
    return totals, {ring["ring"]: ring["generation"] for ring in rings}


def check(options, text: list[int], outcomes: list[Outcome]) -> None:
    begun = [each for each in outcomes if each.tokens]
    sample = random.Random(0).sample(begun, min(options.sample, len(begun)))
    bodies = [body(each.number, text, options.seed) for each in sample]
    exact = count_exact(options.model, bodies, sample)
    print(f"{exact} of {len(sample)} sampled outputs equal the reference")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--url", default="http://127.0.0.1:8000")
    parser.add_argument("--model", type=Path, help="The one that is served. By default the toy.")
    parser.add_argument("--capacity", type=float, help="Completions a second.")
    parser.add_argument("--streams", default="1200", help="To measure the capacity with, with commas.")
    parser.add_argument("--capacity-s", type=float, default=100)
    parser.add_argument("--phases", default="0.5:60,2:120,4:120,0.5:60", help="MULTIPLE:SECONDS,...")
    parser.add_argument("--hang-up-s", type=float, help="Leave after this long without a token.")
    parser.add_argument("--sample", type=int, default=24)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    options = parser.parse_args()

    text = source_text(options.model)
    capacity = options.capacity or measure_capacity(options, text)
    print(f"capacity: {capacity:.1f} completions a second", flush=True)
    phases, (before, generations) = figures.phases_of(options.phases), counts(options.url)
    outcomes = offer(options, text, list(figures.arrivals_s(phases, capacity, options.seed)))
    figures.report(outcomes, phases)
    after, later = counts(options.url)
    print("endings:", dict(Counter(each.end for each in outcomes)))
    print(f"of {sum(bool(e.tokens) for e in outcomes)} streams:", {n: after[n] - before[n] for n in after})
    print("no stage was replaced" if later == generations else f"generations {generations} became {later}")
    check(options, text, outcomes)


if __name__ == "__main__":
    main()
