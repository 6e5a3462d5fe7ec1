"""How near does `relay plan` come to a real ring's speed and memory?

    python -m experiments.plan_errors MODEL --hops-ms 20,50,60,30 --threads 2 --streams 64 [-- OPTIONS]

It starts `relay up` with speculation off, and times one stream and then many, once all are under way.
Then it asks `relay plan` about the mean context that they had. Give it a core for each thread, and two more.
"""

import argparse
import asyncio
import json
import random
import re
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import httpx
import numpy as np
import psutil

from relay.system.processes import RELAY, Ports

WINDOW_S = 15.0
ORDINARY_TOKENS = range(1000, 4000)
MAX_TOKENS = 2000


class Measured(NamedTuple):
    tokens_per_s: float  # Of each stream.
    context: int  # The mean over the window.
    cached_tokens: int  # Of all streams at its end, which is when memory is read.
    steps: str  # What each stage did.
    ended_s: float  # By the wall clock.


async def work_of_stages(client: httpx.AsyncClient) -> np.ndarray:
    """For each: its steps, their rows and their seconds, so far."""
    loads = (await client.get("/status")).raise_for_status().json()["rings"][0]["report"]["loads"]
    return np.array([load["work"][:3] for load in loads])


async def measure(url: str, streams: int, prompt_tokens: int, windows: int = 1) -> list[Measured]:
    arrivals_s: list[list[float]] = [[] for _ in range(streams)]  # Of each stream's tokens.

    async def stream(client: httpx.AsyncClient, at: int) -> None:
        prompt = random.Random(f"{streams} {at}").choices(ORDINARY_TOKENS, k=prompt_tokens)
        body = {"prompt": prompt, "max_tokens": MAX_TOKENS, "temperature": 0.8, "top_p": 0.95, "seed": at}
        body |= {"stream": True, "ignore_eos": True, "return_token_ids": True}
        async with client.stream("POST", "/v1/completions", json=body) as reply:
            # A line may be part of an event, since these also end at a token's Unicode line separator.
            async for line in reply.raise_for_status().aiter_lines():
                for tokens in re.findall(r'"token_ids": ?(\[.*?\])', line):
                    arrivals_s[at] += [time.monotonic()] * len(json.loads(tokens))

    limits = httpx.Limits(max_connections=None)
    client = httpx.AsyncClient(base_url=url, timeout=None, limits=limits, trust_env=False)
    async with client, asyncio.TaskGroup() as group:
        tasks = [group.create_task(stream(client, at)) for at in range(streams)]
        while min(map(len, arrivals_s)) < 3:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        measured = [await measure_window(client, arrivals_s, prompt_tokens) for _ in range(windows)]
        for task in tasks:
            task.cancel()
    return measured


async def measure_window(
    client: httpx.AsyncClient, arrivals_s: list[list[float]], prompt_tokens: int
) -> Measured:
    worked, before = await work_of_stages(client), list(map(len, arrivals_s))
    await asyncio.sleep(WINDOW_S)
    work = await work_of_stages(client) - worked
    streams, after = len(arrivals_s), sum(map(len, arrivals_s))
    context = prompt_tokens + (sum(before) + after) // (2 * streams)
    waited_s = sum(each[-1] - each[count - 1] for each, count in zip(arrivals_s, before, strict=True))
    steps = ", ".join(
        f"{rows / steps:.1f} in {1000 * busy_s / steps:.1f} ms ({busy_s / WINDOW_S:.0%})"
        for steps, rows, busy_s in work
    )
    cached_tokens = streams * prompt_tokens + after
    return Measured((after - sum(before)) / waited_s, context, cached_tokens, steps, time.time())


def wait_until_healthy(url: str, cluster: subprocess.Popen[bytes]) -> None:
    while cluster.poll() is None:
        try:
            httpx.get(f"{url}/health", trust_env=False).raise_for_status()
            return
        except httpx.HTTPError:
            time.sleep(1)
    raise SystemExit("relay up has ended")


def stages_of(url: str) -> list[dict[str, Any]]:
    status = json.loads(subprocess.check_output([*RELAY, "status", "--json", "--url", url]))
    return sorted((node for node in status["nodes"] if node["layers"]), key=lambda node: node["stage"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model")
    parser.add_argument("--hops-ms", default="20,50,60,30")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--streams", type=int, default=64)
    parser.add_argument("--prompt-tokens", type=int, default=100)
    parser.add_argument("options", nargs="*")
    chosen = parser.parse_intermixed_args()
    cache_tokens = max(8192, chosen.streams * (chosen.prompt_tokens + MAX_TOKENS + 100))
    both = [
        f"--threads={chosen.threads}",
        "--speculation=off",
        f"--kv-cache-tokens={cache_tokens}",
        "--kv-disk-gb=0",
    ]
    both += chosen.options

    with tempfile.TemporaryDirectory() as folder:
        (profile := Path(folder, "delays.toml")).write_text(f"[delays]\nhops_ms = [{chosen.hops_ms}]\n")
        url = f"http://127.0.0.1:{(port := Ports().reserve())}"
        own = [f"--profile={profile}", "--spares=0", f"--port={port}", f"--state-dir={folder}/state"]
        cluster = subprocess.Popen(
            [*RELAY, "up", f"--model={chosen.model}", *own, *both], stdout=subprocess.DEVNULL
        )
        try:
            wait_until_healthy(url, cluster)
            one, many = (
                asyncio.run(measure(url, count, chosen.prompt_tokens))[0] for count in (1, chosen.streams)
            )
            stages = stages_of(url)
            resident_gb = [psutil.Process(node["pid"]).memory_info().rss / 1e9 for node in stages]
        finally:
            cluster.terminate()
            cluster.wait()

    asked = [
        f"--hops-ms={chosen.hops_ms}",
        f"--streams={chosen.streams}",
        f"--context={many.context}",
        "--json",
    ]
    plan = json.loads(
        subprocess.check_output([*RELAY, "plan", chosen.model, "--memory-gb=100", *asked, *both])
    )
    filled = many.cached_tokens / plan["kv_cache_tokens"]
    planned_gb = [
        weights + filled * cache
        for weights, cache in zip(plan["weights_gb"], plan["kv_cache_gb"], strict=True)
    ]
    print(f"rows a step, and busy share, for one stream: {one.steps}\nfor many: {many.steps}")
    print(f"GB: planned {np.round(planned_gb, 2)}, real {np.round(resident_gb, 2)}")
    print(f"layers: planned {plan['layers']}, real {[len(range(*node['layers'])) for node in stages]}")
    for what, planned, real in (
        ("one stream, tokens a second", plan["one_stream_tokens_per_s"], one.tokens_per_s),
        (
            f"each of {chosen.streams} at {many.context} tokens",
            plan["stream_tokens_per_s"],
            many.tokens_per_s,
        ),
        ("all stages' memory, GB", sum(planned_gb), sum(resident_gb)),
    ):
        print(f"{what}: planned {planned:.2f}, real {real:.2f}, {planned / real - 1:+.0%}")


if __name__ == "__main__":
    main()
