"""How fast does the server at a URL decode and read prompts? It may be Relay or `llama-server`.

    python -m experiments.large_models.speed http://HOST:8000 --cases 1x128 8x64 32x64 --record FILE
    python -m experiments.large_models.speed --check FILE --model MODEL.gguf

A case `8x64` is eight requests at once, each of 16 prompt tokens and 64 new ones: its figure is all their
new tokens over the time until the last has ended. A case `512` is a prompt of that many tokens: its figure
is those tokens over the time to the first new one. Prompts are random, so no cache helps.
"""

import argparse
import asyncio
import json
import random
import time
from pathlib import Path
from typing import Any, NamedTuple

import httpx

from relay.backend.interface import Sampling
from relay.backend.reference import Task, decode_all

CASES = ("1x128", "8x64", "32x64", "512", "4096")
SHORT_PROMPT_TOKENS = 16
ORDINARY_TOKENS = range(1000, 40000)  # No tokenizer that we use has a special token among these.
SAMPLING = {"temperature": 0.8, "top_k": 40, "top_p": 0.95}

Request = dict[str, Any]


class Result(NamedTuple):
    tokens_per_s: float
    answered: list[Request]  # Each with the `token_ids` that it got, if the server tells them.


def requests_of(case: str, seed: int) -> list[Request]:
    rng = random.Random(f"{case} {seed}")
    streams, _, new_tokens = case.partition("x")
    count, prompt_tokens = (int(streams), SHORT_PROMPT_TOKENS) if new_tokens else (1, int(case))
    return [
        {
            "prompt": rng.choices(ORDINARY_TOKENS, k=prompt_tokens),
            "max_tokens": int(new_tokens or 1),
            "seed": rng.randrange(2**31),
        }
        for _ in range(count)
    ]


async def complete(client: httpx.AsyncClient, model: str, request: Request) -> Request:
    fixed = {"model": model, "min_p": 0, "ignore_eos": True, "return_token_ids": True}
    response = await client.post("/v1/completions", json=request | SAMPLING | fixed)
    reply = response.raise_for_status().json()
    assert reply["usage"]["completion_tokens"] == request["max_tokens"], reply["usage"]
    return request | {"token_ids": reply["choices"][0].get("token_ids")}


async def run_case(url: str, case: str, seed: int) -> Result:
    requests = requests_of(case, seed)
    async with httpx.AsyncClient(base_url=url, timeout=1800, trust_env=False) as client:
        model = (await client.get("/v1/models")).json()["data"][0]["id"]
        began_s = time.monotonic()
        answered = await asyncio.gather(*(complete(client, model, request) for request in requests))
        took_s = time.monotonic() - began_s
    tokens = sum(request["max_tokens"] for request in requests) if "x" in case else int(case)
    return Result(tokens / took_s, answered)


def measure(url: str, cases: list[str], seed: int) -> dict[str, Result]:
    asyncio.run(run_case(url, "4x4", seed))  # So that the weights have been read once.
    return {case: asyncio.run(run_case(url, case, seed)) for case in cases}


def record(path: Path, answered: list[Request]) -> None:
    with path.open("a") as file:
        file.writelines(f"{json.dumps(request)}\n" for request in answered)


def count_exact(model: Path, answered: list[Request]) -> int:
    """How many got the tokens of the unsplit reference. Equal requests are decoded once."""
    distinct = {request["seed"]: request for request in answered}
    tasks = [Task(r["prompt"], Sampling(r["seed"], **SAMPLING), r["max_tokens"]) for r in distinct.values()]
    expected = dict(zip(distinct, decode_all(model, tasks), strict=True))
    return sum(request["token_ids"] == expected[request["seed"]] for request in answered)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", nargs="?")
    parser.add_argument("--cases", nargs="+", default=CASES)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--record", type=Path, help="Append each request and its tokens.")
    parser.add_argument("--check", type=Path, help="Compare a record with the reference.")
    parser.add_argument("--model", type=Path)
    chosen = parser.parse_args()
    if chosen.check:
        answered = [json.loads(line) for line in chosen.check.read_text().splitlines()]
        print(f"{count_exact(chosen.model, answered)} of {len(answered)} exact")
        return
    for case, result in measure(chosen.url, chosen.cases, chosen.seed).items():
        print(f"{case}: {result.tokens_per_s:.1f} tokens/s")
        if chosen.record:
            record(chosen.record, result.answered)


if __name__ == "__main__":
    main()
