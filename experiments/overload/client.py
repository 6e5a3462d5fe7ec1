"""The requests of an overload run: what they ask, how one is sent, and whether its tokens were right."""

import asyncio
import json
import random
import sysconfig
import time
from pathlib import Path

import aiohttp

from experiments.overload import figures
from experiments.overload.figures import OUTPUT_TOKENS, PROMPT_TOKENS, Outcome
from relay.backend.interface import Sampling
from relay.backend.reference import Task, decode_all
from relay.model.checkpoint import open_checkpoint

TEMPERATURE = 0.8
MAX_SILENCE_S = 600


def source_text(model: Path | None) -> list[int]:
    tokenizer, files = open_checkpoint(model).tokenizer(), Path(sysconfig.get_path("stdlib")).glob("*.py")
    return [token for file in sorted(files)[:60] for token in tokenizer.encode(file.read_text()).ids]


def body(number: int, text: list[int], seed: int) -> dict:
    rng = random.Random(f"{seed}/{number}")
    start = rng.randrange(len(text) - PROMPT_TOKENS)
    asked = {"prompt": text[start : start + PROMPT_TOKENS], "user": figures.tenant(rng)}
    fixed = {"max_tokens": OUTPUT_TOKENS, "stream": True, "ignore_eos": True, "return_token_ids": True}
    return asked | fixed | {"temperature": TEMPERATURE, "seed": rng.getrandbits(50)}


async def ask(
    http: aiohttp.ClientSession,
    url: str,
    asked: dict,
    zero_s: float,
    number: int,
    hang_up_s: float | None = None,
) -> Outcome:
    sent_s, arrivals_s, tokens, end = time.time() - zero_s, [], [], "truncated"
    silence_s = hang_up_s or MAX_SILENCE_S
    try:
        async with (
            asyncio.timeout(silence_s) as timer,
            http.post(f"{url}/v1/completions", json=asked) as reply,
        ):
            if reply.status != 200:
                end = "refused" if reply.status == 429 else f"HTTP {reply.status}"
            async for line in reply.content:
                if line.startswith(b"data: [DONE]"):
                    end = "complete"
                elif line.startswith(b"data: ") and "error" in (event := json.loads(line[6:])):
                    end = event["error"]["code"]
                elif line.startswith(b"data: ") and (fresh := event["choices"][0]["token_ids"]):
                    tokens += fresh
                    arrivals_s += [time.time() - zero_s] * len(fresh)
                    timer.reschedule(asyncio.get_running_loop().time() + silence_s)
    except TimeoutError:
        end = "hung up"
    except aiohttp.ClientError as error:
        end = type(error).__name__
    return Outcome(number, sent_s, time.time() - zero_s, end, arrivals_s, tokens)


def count_exact(model: Path | None, bodies: list[dict], outcomes: list[Outcome]) -> int:
    tasks = [Task(each["prompt"], Sampling(each["seed"], TEMPERATURE), OUTPUT_TOKENS) for each in bodies]
    pairs = zip(outcomes, decode_all(model, tasks), strict=True)
    return sum(each.tokens == true[: len(each.tokens)] for each, true in pairs)
