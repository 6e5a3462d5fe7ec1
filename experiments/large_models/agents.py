"""How long do coding agents wait, on the Relay at a URL? Prompts are random, and speculation is off.

    python -m experiments.large_models.agents prompt URL   # One prompt's first token.
    python -m experiments.large_models.agents crowd URL    # Eight at once, with chats beside them.
    python -m experiments.large_models.agents turn URL     # A prompt, and then its next turn.
    python -m experiments.large_models.agents llama URL    # The same, of `llama-server`.
    python -m experiments.large_models.agents check RECORD MODEL.gguf

A seed fixes the prompts, so use a new one for a cold run. `crowd --fault COMMAND` runs a shell command while
the agents are writing, and reports their longest stall. `turn --between COMMAND` runs one between two turns.
"""

import asyncio
import json
import random
import time
from collections.abc import Coroutine
from dataclasses import dataclass, field
from itertools import count, pairwise
from pathlib import Path
from statistics import mean, median
from typing import Annotated, Any

import httpx
import typer

from experiments.large_models.speed import ORDINARY_TOKENS, SAMPLING
from relay.backend.cores import cores
from relay.backend.interface import Sampling
from relay.backend.layers import set_threads
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint

CHAT_PROMPT_TOKENS, CHAT_TOKENS = 64, 32
AGENT_TOKENS = 8000  # More than any will get to write: they are hung up on.
QUIET_S = 30  # From the last first token to the fault.
RECOVERED_TOKENS = 40  # After a fault, every agent must write this many more.

Record = Annotated[Path | None, typer.Option(help="Append each request and its tokens, for `check`.")]
app = typer.Typer(help=__doc__, add_completion=False)


@dataclass
class Request:
    tenant: str
    prompt: list[int]
    max_tokens: int
    seed: int
    token_ids: list[int] = field(default_factory=list)
    times_s: list[float] = field(default_factory=list)  # Of the asking, and then of each token.
    cached_tokens: int = 0
    grew: asyncio.Event = field(default_factory=asyncio.Event)

    async def writes(self, more_tokens: int) -> None:
        wanted = len(self.token_ids) + more_tokens
        while len(self.token_ids) < wanted:
            self.grew.clear()
            await self.grew.wait()

    @property
    def first_token_s(self) -> float:
        return self.times_s[1] - self.times_s[0]

    def gaps_s(self, since_s: float = 0) -> list[float]:
        return [after - before for before, after in pairwise(self.times_s[1:]) if after > since_s]


class Server:
    def __init__(self, url: str, seed: int, record: Path | None) -> None:
        self._url, self._seed, self._record = url, seed, record
        self._began_s = time.monotonic()

    def say(self, text: str) -> None:
        print(f"[{time.monotonic() - self._began_s:6.1f} s] {text}", flush=True)

    def request(self, name: str, tokens: int, max_tokens: int, after: Request | None = None) -> Request:
        """With `after`, it is that conversation's next turn."""
        rng = random.Random(f"{name} {self._seed}")
        prompt = (after.prompt + after.token_ids if after else []) + rng.choices(ORDINARY_TOKENS, k=tokens)
        return Request(after.tenant if after else name, prompt, max_tokens, rng.randrange(2**31))

    async def stream(self, request: Request) -> Request:
        """Raises if it is refused, or ends in an error."""
        asked = {"prompt": request.prompt, "max_tokens": request.max_tokens, "seed": request.seed}
        body = asked | SAMPLING | {"user": request.tenant, "speculation": "off", "ignore_eos": True}
        body |= {"stream": True, "stream_options": {"include_usage": True}, "return_token_ids": True}
        try:
            async with httpx.AsyncClient(timeout=3600, trust_env=False) as client:
                request.times_s = [time.monotonic()]
                async with client.stream("POST", f"{self._url}/v1/completions", json=body) as reply:
                    assert reply.status_code == 200, (request.tenant, await reply.aread())
                    await _read(reply, request)
            assert len(request.token_ids) == request.max_tokens, f"{request.tenant} was cut short"
            return request
        finally:
            if self._record and request.token_ids:
                with self._record.open("a") as file:
                    print(json.dumps(asked | {"token_ids": request.token_ids}), file=file)

    async def wait_until_up(self) -> None:
        for attempt in count():
            try:
                await self.stream(self.request(f"probe {attempt}", 8, 2))
                return
            except (httpx.TransportError, AssertionError) as error:
                if attempt % 10 == 0:
                    self.say(f"not serving yet: {error}")
            await asyncio.sleep(1)

    async def shell(self, command: str) -> None:
        self.say(f"running: {command}")
        self.say(f"it returned {await (await asyncio.create_subprocess_shell(command)).wait()}")


async def _read(reply: httpx.Response, request: Request) -> None:
    unfinished = b""
    async for received in reply.aiter_bytes():
        *lines, unfinished = (unfinished + received).split(b"\n")
        for event in (json.loads(line[6:]) for line in lines if line.startswith(b"data: {")):
            assert "error" not in event, (request.tenant, event["error"]["message"])
            tokens = [token for choice in event["choices"] for token in choice["token_ids"]]
            request.token_ids += tokens
            request.times_s += [time.monotonic()] * len(tokens)
            request.grew.set()
            if details := (event.get("usage") or {}).get("prompt_tokens_details"):
                request.cached_tokens = details["cached_tokens"]


def run(server: Server, trial: Coroutine[Any, Any, None]) -> None:
    asyncio.run(server.wait_until_up())
    asyncio.run(trial)


async def time_one(server: Server, name: str, request: Request) -> Request:
    await server.stream(request)
    server.say(
        f"{name}: {len(request.prompt)} tokens, {request.cached_tokens} cached:"
        f" first token {request.first_token_s:.2f} s, then {1 / mean(request.gaps_s()):.2f} tokens/s"
    )
    return request


@app.command()
def prompt(url: str, tokens: int = 12_000, repeats: int = 1, seed: int = 0, record: Record = None) -> None:
    async def trial() -> None:
        for number in range(repeats):
            await time_one(server, "prompt", server.request(f"prompt {number}", tokens, 16))

    run(server := Server(url, seed, record), trial())


@app.command()
def turn(
    url: str,
    tokens: int = 12_000,
    new: int = 870,
    turns: Annotated[int, typer.Option(help="How many warm turns to time.")] = 1,
    between: Annotated[str, typer.Option(help="Run this after a warm turn, and then time another.")] = "",
    seed: int = 0,
    record: Record = None,
) -> None:
    async def trial() -> None:
        last = await time_one(server, "first turn", server.request("turn", tokens, 32))
        for number in range(turns):
            last = await time_one(server, "next turn, warm", server.request(f"warm {number}", new, 32, last))
        if between:
            await server.shell(between)
            await server.wait_until_up()
            await time_one(server, "next turn, after that", server.request("after", new, 32, last))

    run(server := Server(url, seed, record), trial())


@app.command()
def llama(url: str, tokens: int = 12_000, new: int = 870, seed: int = 0) -> None:
    """As `turn`, for `llama-server`, by its own clock. Its first turn writes one token."""
    prompt = random.Random(seed).choices(ORDINARY_TOKENS, k=tokens + new)
    for length, written in ((tokens, 1), (tokens + new, 32)):
        body = {"prompt": prompt[:length], "n_predict": written, "ignore_eos": True} | SAMPLING
        took = httpx.post(f"{url}/completion", json=body, timeout=3600, trust_env=False).json()["timings"]
        speed = f", then {took['predicted_per_second']:.2f} tokens/s" if written > 1 else ""
        first_s = took["prompt_ms"] / 1000
        print(f"{length} tokens, {took['cache_n']} cached: first token {first_s:.1f} s{speed}")


async def chat_on(server: Server, name: str, made: list[Request]) -> None:
    for number in count():
        made.append(request := server.request(f"{name}.{number}", CHAT_PROMPT_TOKENS, CHAT_TOKENS))
        await server.stream(request)


@app.command()
def crowd(
    url: str,
    tokens: int = 12_000,
    agents: int = 8,
    chats: int = 2,
    shared: Annotated[int, typer.Option(help="They are one tenant, and share so many first tokens.")] = 0,
    fault: Annotated[str, typer.Option(help=f"Run this {QUIET_S} s after the last first token.")] = "",
    watch_s: Annotated[float, typer.Option(help="Watch for a stall at least this long after that.")] = 0,
    seed: int = 0,
    record: Record = None,
) -> None:
    async def trial() -> None:
        alone = await time_one(
            server, "a chat alone", server.request("chat", CHAT_PROMPT_TOKENS, CHAT_TOKENS)
        )
        common = server.request("agents", shared, 0) if shared else None
        crowd = [server.request(f"agent {n}", tokens - shared, AGENT_TOKENS, common) for n in range(agents)]
        beside: list[Request] = []
        async with asyncio.TaskGroup() as tasks:
            writing = [tasks.create_task(server.stream(agent)) for agent in crowd]
            chatting = [tasks.create_task(chat_on(server, f"chat {n}", beside)) for n in range(chats)]
            await asyncio.gather(*(agent.writes(1) for agent in crowd))
            for task in chatting:
                task.cancel()
            report_crowd(server, crowd, alone, beside)
            if fault or watch_s:
                await watch(server, crowd, fault, watch_s or QUIET_S)
            for task in writing:
                task.cancel()

    run(server := Server(url, seed, record), trial())


def report_crowd(server: Server, crowd: list[Request], alone: Request, beside: list[Request]) -> None:
    waits_s = sorted(agent.first_token_s for agent in crowd)
    server.say(f"agents' first tokens: mean {mean(waits_s):.1f} s, of {[round(s) for s in waits_s]}")
    if gaps_s := [gap_s for chat in beside for gap_s in chat.gaps_s()]:
        server.say(
            f"chats beside them: {mean(gaps_s) / mean(alone.gaps_s()):.2f} times alone"
            f" ({1000 * mean(gaps_s):.0f} ms a token, {max(gaps_s):.1f} s at worst),"
            f" median first token {median(chat.first_token_s for chat in beside if chat.token_ids):.1f} s"
        )


async def watch(server: Server, crowd: list[Request], fault: str, watch_s: float) -> None:
    began_s = time.monotonic()
    await asyncio.sleep(QUIET_S)
    gap_s, fault_s = mean(gap_s for agent in crowd for gap_s in agent.gaps_s(began_s)), time.monotonic()
    server.say(f"FAULT NOW. All {len(crowd)} are writing, at {1 / gap_s:.2f} tokens/s each")
    await asyncio.gather(asyncio.sleep(watch_s), *[server.shell(fault)] if fault else [])
    await asyncio.gather(*(agent.writes(RECOVERED_TOKENS) for agent in crowd))
    stalls_s = sorted(max(agent.gaps_s(fault_s)) for agent in crowd)
    server.say(f"longest stall: {stalls_s[-1]:.1f} s, of {[round(s, 1) for s in stalls_s]}")


@app.command()
def check(record: Path, model: Path, part: str = "1/1") -> None:
    """Compare with the unsplit model, on all cores. `--part 2/4` takes the second of every four requests."""
    set_threads(cores())
    layers, (first, step) = whole_model(open_checkpoint(model)), map(int, part.split("/"))
    requests = [json.loads(line) for line in record.read_text().splitlines()][first - 1 :: step]
    exact = sum(
        decode(layers, each["prompt"], Sampling(each["seed"], **SAMPLING), len(each["token_ids"]))
        == each["token_ids"]
        for each in requests
    )
    print(f"{exact} of {len(requests)} exact")
    raise typer.Exit(exact < len(requests))


if __name__ == "__main__":
    app()
