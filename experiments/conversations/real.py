"""Conversations of uneven tenants on four rings and two gateways, with real processes.

    python -m experiments.conversations.real

The model is the toy, with a longer context in its config. Each turn goes through a gateway chosen at random,
and every answer is compared with the unsplit model's. `--even` is for comparison: one ring with a quarter of
the conversations, as each would have under perfectly even loads.
"""

import argparse
import json
import shutil
import sysconfig
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from multiprocessing import get_context
from os.path import commonprefix
from pathlib import Path
from random import Random
from statistics import median

import httpx

from relay.backend.cores import cores
from relay.backend.interface import Draw, Sampling
from relay.backend.reference import _next_token, whole_model
from relay.model.checkpoint import TOY, open_checkpoint
from relay.system.processes import temporary_folder
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options

RINGS, CONTEXT, PAUSE_S = 4, 32_768, 3.0
SYSTEM_TOKENS, OWN_TOKENS, NEW_TOKENS, ANSWER_TOKENS = 8000, (12_000, 16_000), 800, 60


@dataclass
class Turn:
    prompt: list[int]
    seed: int
    tokens: list[int]
    cached_tokens: int
    first_token_s: float
    tokens_per_s: float


@dataclass
class Conversation:
    tenant: str
    messages: list[dict[str, str]]
    results: list[str]
    rng: Random
    turns: list[Turn] = field(default_factory=list)

    def talk(self, urls: list[str], turns: int) -> None:
        for _ in range(turns):
            time.sleep(self.rng.expovariate(1 / PAUSE_S))
            self.messages.append({"role": "user", "content": self.results.pop()})
            self._ask(self.rng.choice(urls), self.rng.getrandbits(32))

    def _ask(self, url: str, seed: int) -> None:
        body = {"messages": self.messages, "user": self.tenant, "seed": seed, "max_tokens": ANSWER_TOKENS}
        body |= {"ignore_eos": True, "return_token_ids": True, "stream": True}
        body |= {"stream_options": {"include_usage": True}}
        turn, arrivals_s, text = Turn([], seed, [], 0, 0, 0), [], ""
        with httpx.Client(timeout=900) as http:
            sent_s = time.monotonic()
            with http.stream("POST", f"{url}/v1/chat/completions", json=body) as reply:
                for chunk in chunks_of(reply.raise_for_status()):
                    turn.prompt = chunk.get("prompt_token_ids") or turn.prompt
                    if usage := chunk.get("usage"):
                        turn.cached_tokens = usage["prompt_tokens_details"]["cached_tokens"]
                    for choice in chunk["choices"]:
                        turn.tokens += choice.get("token_ids") or []
                        text += choice["delta"].get("content") or ""
                    arrivals_s += [time.monotonic()] * (len(turn.tokens) - len(arrivals_s))
        turn.first_token_s = arrivals_s[0] - sent_s
        turn.tokens_per_s = (len(arrivals_s) - 1) / (arrivals_s[-1] - arrivals_s[0])
        self.turns.append(turn)
        self.messages.append({"role": "assistant", "content": text})


def chunks_of(reply: httpx.Response) -> Iterator[dict]:
    return (json.loads(line[6:]) for line in reply.iter_lines() if line.startswith("data: {"))


class Code:
    """Python's standard library, a stretch at a time."""

    def __init__(self) -> None:
        self._tokenizer, self._tokens = open_checkpoint().tokenizer(), []
        self._files = iter(sorted(Path(sysconfig.get_path("stdlib")).glob("*.py")))

    def take(self, tokens: int) -> str:
        while len(self._tokens) < tokens:
            self._tokens += self._tokenizer.encode(next(self._files).read_text()).ids
        taken, self._tokens = self._tokens[:tokens], self._tokens[tokens:]
        return self._tokenizer.decode(taken)


def conversations(count: int, turns: int, seed: int) -> Iterator[Conversation]:
    """Half are one tenant's, and a quarter another's. Each tenant's share a system prompt."""
    code, rng = Code(), Random(seed)
    systems = {tenant: code.take(SYSTEM_TOKENS) for tenant in "abcd"}
    for number in range(count):
        tenant = "abacabad"[number % 8]
        opening = {"system": systems[tenant], "user": code.take(rng.randint(*OWN_TOKENS))}
        messages = [{"role": role, "content": text} for role, text in opening.items()]
        yield Conversation(
            tenant, messages, [code.take(NEW_TOKENS) for _ in range(turns)], Random(rng.random())
        )


def count_exact(model: Path, turns: list[Turn]) -> int:
    """The unsplit model holds one sequence for a conversation, and rolls it back to what each turn keeps."""
    whole, held, exact = whole_model(open_checkpoint(model)), [], 0
    sequence, _ = whole.open(CONTEXT, [])
    for turn in turns:
        whole.rewind(sequence, kept := len(commonprefix([held, turn.prompt])), ())  # noqa: RUF071
        unread, output = turn.prompt[kept:], []
        while len(output) < ANSWER_TOKENS:
            draw = Draw(Sampling(turn.seed), len(turn.prompt) + len(output), turn.prompt, output)
            output += (unread := _next_token(whole, sequence, unread, draw))
        held, exact = turn.prompt, exact + (output == turn.tokens)
    return exact


def report(talks: list[Conversation]) -> None:
    later = [turn for talk in talks for turn in talk.turns[1:]]
    new = sum(len(talk.turns[-1].prompt) - len(talk.turns[0].prompt) for talk in talks)
    computed = [len(turn.prompt) - turn.cached_tokens for turn in later]
    print(
        f"{len(later)} later turns of {median(len(turn.prompt) for turn in later):.0f} tokens:"
        f" {sum(computed) / (new - ANSWER_TOKENS * len(later)):.2f} rows for each new token,"
        f" {sum(rows > 2 * NEW_TOKENS for rows in computed)} left their pages;"
        f" first token {median(turn.first_token_s for turn in later):.2f} s"
        f" (longest {max(turn.first_token_s for turn in later):.2f}),"
        f" {median(turn.tokens_per_s for turn in later):.1f} tokens/s",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"conversations": 16, "turns": 6, "stages": 4, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--even", action="store_true")
    asked = parser.parse_args()
    rings = 1 if asked.even else RINGS
    talks = list(conversations(asked.conversations * rings // RINGS, asked.turns, asked.seed))
    with temporary_folder("-long-toy") as folder:
        model = shutil.copytree(TOY, folder / "toy")
        config = json.loads((model / "config.json").read_text()) | {"max_position_embeddings": CONTEXT}
        (model / "config.json").write_text(json.dumps(config))
        options = Options(model=model, rings=rings, stages=asked.stages, gateways=2, spares=0, threads=1)
        with local_cluster(options) as cluster, ThreadPoolExecutor(len(talks)) as clients:
            for turns in (1, asked.turns - 1):
                list(clients.map(partial(Conversation.talk, urls=cluster.gateway_urls, turns=turns), talks))
        report(talks)
        with ProcessPoolExecutor(cores(), get_context("spawn")) as checkers:
            exact = sum(checkers.map(partial(count_exact, model), [talk.turns for talk in talks]))
    print(f"{exact} of {len(talks) * asked.turns} answers are the unsplit model's")
    raise SystemExit(exact < len(talks) * asked.turns)


if __name__ == "__main__":
    main()
