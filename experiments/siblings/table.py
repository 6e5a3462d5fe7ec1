"""A trained model's speed, on over off, on four stages with `harbourline`'s delays and real compute.

    python -m experiments.siblings.table MODEL SIBLING... [--streams 1 8 32] [--side-by-side]

Off and each sibling get a fresh cluster, and every request a tenant of its own. A cell's requests are sent at
once, and a lone stream is the median of three in turn. Off does not depend on the text, so it runs only chat.
Afterwards the unsplit model draws every token again. `--relay` measures another checkout's command.
"""

import argparse
import asyncio
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import NamedTuple

import httpx

from experiments.large_models.replay import redrawn
from experiments.siblings.prompts import HALF, MAX_TOKENS, TEMPERATURE, TEXTS, Question, questions
from relay.backend.cores import cores
from relay.backend.interface import Sampling
from relay.backend.layers import set_threads
from relay.backend.reference import whole_model
from relay.model.checkpoint import open_checkpoint
from relay.options import flags
from relay.system.processes import RELAY

PROFILE = "harbourline,layer_step_ms=0,layer_row_us=0"
LONE_STREAMS, WARMING_TOKENS, PORTS_A_CLUSTER = 3, 14, 200


class Answer(NamedTuple):
    seed: int
    prompt: tuple[int, ...]
    tokens: tuple[int, ...]
    first_token_s: float
    tokens_per_s: float


Cells = dict[tuple[str, int], list[Answer]]  # By text and streams.


async def ask(client: httpx.AsyncClient, model: str, question: Question, max_tokens: int) -> Answer:
    body = {"model": model, "messages": [{"role": "user", "content": question.words}], "stream": True}
    body |= {"temperature": TEMPERATURE, "top_p": 1, "seed": question.seed, "max_tokens": max_tokens}
    body |= {"return_token_ids": True, "user": os.urandom(6).hex()}
    began_s, arrivals_s, prompt, tokens = time.monotonic(), [], [], []
    async with client.stream("POST", "/v1/chat/completions", json=body) as response:
        async for line in response.raise_for_status().aiter_lines():
            if line.startswith("data: {"):
                chunk = json.loads(line.removeprefix("data: "))
                (choice,) = chunk["choices"] or [{}]
                prompt = chunk.get("prompt_token_ids") or choice.get("prompt_token_ids") or prompt
                tokens += (new := choice.get("token_ids") or [])
                arrivals_s += [time.monotonic()] * len(new)
    speed = (len(tokens) - 1) / (arrivals_s[-1] - arrivals_s[0])
    return Answer(question.seed, tuple(prompt), tuple(tokens), arrivals_s[0] - began_s, speed)


async def run_cells(url: str, chosen: argparse.Namespace, is_off: bool) -> Cells:
    limits, cells = httpx.Limits(max_connections=None, max_keepalive_connections=0), {}
    async with httpx.AsyncClient(base_url=url, timeout=600, trust_env=False, limits=limits) as client:
        model = (await client.get("/v1/models")).json()["data"][0]["id"]
        await ask(client, model, Question("Say hello in ten languages.", 0), WARMING_TOKENS)
        for text in chosen.texts[: 1 if is_off else None]:
            known = questions(text, for_tuning=chosen.tuning)
            for streams in chosen.streams:
                count = LONE_STREAMS if streams == 1 and not is_off else streams
                copies = (divmod(number, HALF) for number in range(count))
                asked = [known[at]._replace(seed=known[at].seed + 10**4 * copy) for copy, at in copies]
                cells[text, streams] = []
                for first in range(0, count, streams):
                    some = (ask(client, model, each, MAX_TOKENS) for each in asked[first : first + streams])
                    cells[text, streams] += await asyncio.gather(*some)
    return cells


@contextmanager
def cluster(command: list[str]) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as state:
        up = subprocess.Popen(
            [*command, "--state-dir", state], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        try:
            said = ""
            while "Serving at" not in said:
                if not (line := up.stdout.readline()):
                    raise RuntimeError(said)
                said += line
            yield
        finally:
            up.send_signal(signal.SIGTERM)
            up.communicate()


def run_arm(chosen: argparse.Namespace, number: int) -> Cells:
    """The first is off."""
    port, own = chosen.port + PORTS_A_CLUSTER * number, sorted(os.sched_getaffinity(0))
    if chosen.side_by_side:
        share = len(own) // (1 + len(chosen.siblings))
        own = own[number * share :][:share]
    command = ["taskset", "-c", ",".join(map(str, own)), *shlex.split(chosen.relay), "up", "--spares=0"]
    command += flags(model=chosen.model, profile=PROFILE, threads=chosen.threads, port=port)
    command += (
        ["--draft-model", *shlex.split(chosen.siblings[number - 1])] if number else ["--speculation=off"]
    )
    with cluster([*command, "--kv-disk-gb=0"]):
        return asyncio.run(run_cells(f"http://127.0.0.1:{port}", chosen, is_off=not number))


def count_exact(path: Path, answers: list[Answer]) -> int:
    set_threads(cores())
    model = whole_model(open_checkpoint(path))
    exact = {
        (seed, prompt, tokens)
        for seed, prompt, tokens in {answer[:3] for answer in answers}
        if len(tokens) == MAX_TOKENS or tokens[-1] in model.checkpoint.config.end_of_text
        if redrawn(model, prompt, Sampling(seed, TEMPERATURE), list(tokens)) == list(tokens)
    }
    return sum(answer[:3] in exact for answer in answers)


def report(name: str, cells: Cells, off: Cells) -> None:
    plain = {streams: [each.tokens_per_s for each in answers] for (_, streams), answers in off.items()}
    for (text, streams), answers in cells.items():
        speeds, first_s = [each.tokens_per_s for each in answers], max(each.first_token_s for each in answers)
        ratios = median(speeds) / median(plain[streams]), min(speeds) / min(plain[streams])
        print(name, text, streams, *(f"{figure:.2f}" for figure in (median(speeds), *ratios, first_s)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("siblings", nargs="+", help="Each may be followed by options, in the same argument.")
    parser.add_argument("--streams", type=int, nargs="+", default=(1, 8, 32))
    parser.add_argument("--texts", nargs="+", choices=TEXTS, default=TEXTS)
    parser.add_argument("--threads", type=int, default=2, help="Of a stage.")
    parser.add_argument("--tuning", action="store_true", help="Ask the questions that are for tuning.")
    parser.add_argument("--side-by-side", action="store_true", help="Give each arm its share of the cores.")
    parser.add_argument("--relay", default=shlex.join(RELAY))
    parser.add_argument("--port", type=int, default=14000)
    chosen = parser.parse_args()
    names = ["off", *(Path(each).name for each in chosen.siblings)]
    with ThreadPoolExecutor(len(names) if chosen.side_by_side else 1) as pool:
        arms = list(pool.map(lambda number: run_arm(chosen, number), range(len(names))))
    print(
        "arm, text, streams, median tokens/s, that over off, the slowest over off's, latest first token in s"
    )
    for name, cells in zip(names, arms, strict=True):
        report(name, cells, arms[0])
    answers = [answer for cells in arms for own in cells.values() for answer in own]
    print(f"{(exact := count_exact(chosen.model, answers))} of {len(answers)} exact")
    sys.exit(exact < len(answers))


if __name__ == "__main__":
    main()
