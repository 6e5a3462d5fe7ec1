"""Streams through a ring while one of its stages is killed, and records the tokens for `speed --check`.

    python -m experiments.large_models.killed_stage http://HOST:8000 RECORD

Kill a stage once it says so. It prints each stream's longest wait for a token.
"""

import asyncio
import json
import sys
import time
from itertools import pairwise
from pathlib import Path

import httpx

from experiments.large_models.speed import SAMPLING, Request, record, requests_of

STREAMS, TOKENS, KILL_AFTER_TOKENS, LONG_PROMPT = 6, 160, 20, "1000"


async def stream(client: httpx.AsyncClient, request: Request, is_first: bool) -> Request:
    fixed = {"min_p": 0, "ignore_eos": True, "return_token_ids": True, "stream": True}
    tokens: list[int] = []
    times_s: list[float] = []
    async with client.stream("POST", "/v1/completions", json=request | SAMPLING | fixed) as response:
        async for line in response.raise_for_status().aiter_lines():
            if line.startswith("data: {"):
                event = json.loads(line.removeprefix("data: "))
                assert "error" not in event, event
                if not (new := event["choices"][0]["token_ids"]):
                    continue  # It only keeps the stream alive.
                tokens += new
                times_s.append(time.monotonic())
                if is_first and len(times_s) == KILL_AFTER_TOKENS:
                    print("Kill a stage now.", flush=True)
    gaps_s = sorted(after - before for before, after in pairwise(times_s))
    print(f"{len(tokens)} tokens; median gap {gaps_s[len(gaps_s) // 2]:.2f} s, longest {gaps_s[-1]:.1f} s")
    return request | {"token_ids": tokens}


async def main(url: str, path: Path) -> None:
    requests = [*requests_of(LONG_PROMPT, seed=0), *requests_of(f"{STREAMS - 1}x{TOKENS}", seed=0)]
    async with httpx.AsyncClient(base_url=url, timeout=1800, trust_env=False) as client:
        streams = (stream(client, each | {"max_tokens": TOKENS}, not at) for at, each in enumerate(requests))
        record(path, await asyncio.gather(*streams))


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1], Path(sys.argv[2])))
