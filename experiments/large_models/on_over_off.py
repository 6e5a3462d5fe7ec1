"""How much faster is the cluster at a URL with speculation on than off? It asks for each in turn.

    python -m experiments.large_models.on_over_off http://HOST:8000 --streams 1 8 32 --record FILE
    python -m experiments.large_models.replay MODEL.gguf FILE

A stream's speed is counted from its first token to its last, and a ratio is of the repeats' medians.
Each run has new random prompts and seeds, so neither the prefix cache nor prompt lookup helps. With
`--shared-tokens`, all prompts begin with the same text, which is read once beforehand: a long context without
a long wait. `--modes on` measures any server, such as `llama-server` or a ring started with
`--speculation off`, and gives each the same requests.
"""

import argparse
import asyncio
import json
import random
import time
from collections.abc import Callable
from pathlib import Path
from statistics import median
from typing import NamedTuple

import httpx

from experiments.large_models.speed import ORDINARY_TOKENS, SAMPLING, Request, record

LONE_OFF_TOKENS = 24


class Stream(NamedTuple):
    answered: Request
    first_token_s: float
    tokens_per_s: float


async def stream(client: httpx.AsyncClient, request: Request, fixed: Request) -> Stream:
    began_s, arrivals_s, tokens = time.monotonic(), [], []
    async with client.stream("POST", "/v1/completions", json=request | SAMPLING | fixed) as response:
        async for line in response.raise_for_status().aiter_lines():
            if line.startswith("data: {"):
                (choice,) = json.loads(line.removeprefix("data: "))["choices"] or [{}]
                arrivals_s += [time.monotonic()] * bool(choice.get("token_ids") or choice.get("text"))
                tokens += choice.get("token_ids") or ()
    speed = (request["max_tokens"] - 1) / max(arrivals_s[-1] - arrivals_s[0], 1e-9)
    return Stream(request | {"token_ids": tokens}, arrivals_s[0] - began_s, speed)


async def run(
    chosen: argparse.Namespace, mode: str, streams: int, name: str, new_tokens: int
) -> list[Stream]:
    rng = random.Random(f"{chosen.seed} {mode} {streams} {name}")
    shared = random.Random(chosen.seed).choices(ORDINARY_TOKENS, k=chosen.shared_tokens)
    requests = [
        {
            "prompt": shared + rng.choices(ORDINARY_TOKENS, k=chosen.prompt_tokens),
            "max_tokens": new_tokens,
            "seed": rng.randrange(2**31),
        }
        for _ in range(streams)
    ]
    async with httpx.AsyncClient(base_url=chosen.url, timeout=3600, trust_env=False) as client:
        model = (await client.get("/v1/models")).json()["data"][0]["id"]
        fixed = {"model": model, "min_p": 0, "ignore_eos": True, "return_token_ids": True, "stream": True}
        fixed |= {"speculation": "off"} if mode == "off" else {}
        return await asyncio.gather(*(stream(client, request, fixed) for request in requests))


FIGURES: dict[str, Callable[[list[Stream]], float]] = {
    "median stream, tokens/s": lambda done: median(each.tokens_per_s for each in done),
    "slowest stream, tokens/s": lambda done: min(each.tokens_per_s for each in done),
    "latest first token, s": lambda done: max(each.first_token_s for each in done),
}


def compare(chosen: argparse.Namespace, streams: int) -> None:
    runs: dict[str, list[list[Stream]]] = {mode: [] for mode in chosen.modes}
    for repeat in range(chosen.repeats):
        for mode in chosen.modes[:: -1 if repeat % 2 else 1]:
            # A lone stream without drafts is slow, and as fast over any length.
            tokens = LONE_OFF_TOKENS if (mode, streams) == ("off", 1) else chosen.new_tokens
            runs[mode].append(asyncio.run(run(chosen, mode, streams, str(repeat), tokens)))
            if chosen.record:
                record(chosen.record, [each.answered for each in runs[mode][-1]])
    for name, figure in FIGURES.items():
        values = {mode: [figure(done) for done in runs[mode]] for mode in chosen.modes}
        cells = [f"{mode} {' '.join(f'{value:.2f}' for value in values[mode])}" for mode in chosen.modes]
        if len(chosen.modes) == 2:
            cells.append(f"on over off {median(values['on']) / median(values['off']):.2f}")
        print(f"{streams} streams, {name}: {'; '.join(cells)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--streams", type=int, nargs="+", default=(1, 8, 32))
    parser.add_argument("--prompt-tokens", type=int, default=64)
    parser.add_argument("--shared-tokens", type=int, default=0)
    parser.add_argument("--new-tokens", type=int, default=128)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--modes", nargs="+", choices=("on", "off"), default=("on", "off"))
    parser.add_argument("--seed", type=int, default=0, help="Give a new one to a server that has had this.")
    parser.add_argument("--record", type=Path, help="Append each request and its tokens.")
    chosen = parser.parse_args()
    for streams in (1, 4):  # So that the ring has measured its costs, and read the shared text.
        asyncio.run(run(chosen, chosen.modes[0], streams, "warming", 24))
    for streams in chosen.streams:
        compare(chosen, streams)


if __name__ == "__main__":
    main()
