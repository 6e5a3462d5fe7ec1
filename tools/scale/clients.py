"""Chats from many tenants, on clients so lean that one process reads thousands of streams.

Every token is checked. A stream that breaks is resumed on another front.
"""

import argparse
import asyncio
import gc
import itertools
import math
import random
import re
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, cast

import httptools
import msgspec

from relay.transport.tcp import allow_many_connections, split_address
from tools.scale.options import Pace, Traffic
from tools.scale.outcomes import Evidence, Outcome, Tally
from tools.scale.tokens import answer

CONNECT_S = 3.0
QUIET_S = 6.5  # Once it has sent its headers, a live front sends something every 5 s...
HEADERS_S = 30.0  # ...and it sends those within 25.
SHUN_S = 30.0  # A front that did not answer is passed over for this long, as a load balancer would.
RETRY_S = 0.5
PATIENCE_S = 60.0  # With no token, after which a stream counts as cut.
LATE_S = 0.1
SURGE_RAMP_S = 10
TELL_EVERY_S = 10
LARGEST_TENANTS_SHARE = 0.25  # The others' shares follow Zipf's law.

_TEXT = re.sub(r"\s+", " ", Path(argparse.__file__).read_text())
_TOKENS = re.compile(rb'"token_ids":(\[[\d,]+\])')
_PROMPT = re.compile(rb'"prompt_token_ids":(\[[\d,]+\])')
_NAMES = re.compile(rb'"(id|system_fingerprint)":"([^"]+)"')
_FINISHED = re.compile(rb'"finish_reason":"')
_ERROR_CODE = re.compile(rb'"code":"(\w+)"')


class Chat:
    """One request, over however many exchanges."""

    def __init__(self, seed: int, prompt: str, length: int, key: str, interval_s: float) -> None:
        self.outcome = Outcome(seed, time.time())
        self._prompt, self._length, self._key, self._late_s = prompt, length, key, interval_s + LATE_S
        self._tokens: list[int] = []
        self.prompt_ids = b""  # As JSON, from the first event.
        self.names: dict[str, str] | None = None  # Its id and fingerprint, if it is to resume with them.

    def request(self, host: str) -> bytes:
        resume = {"token_ids": self._tokens, **(self.names or {})}
        fields = {
            **({"resume": resume} if self._tokens else {}),
            "messages": [{"role": "user", "content": self._prompt}],
            "max_tokens": self._length,
            "seed": self.outcome.seed,
            **dict.fromkeys(["stream", "ignore_eos", "return_token_ids"], True),
        }
        body = msgspec.json.encode(fields)
        head = f"Host: {host}\r\nAuthorization: Bearer {self._key}\r\nContent-Length: {len(body)}"
        return f"POST /v1/chat/completions HTTP/1.1\r\n{head}\r\n\r\n".encode() + body

    def shorten_to(self, length: float) -> None:
        """Unless it has begun."""
        self._length = self._length if self._tokens else int(min(self._length, max(length, 4)))

    def take(self, tokens: list[int], now_s: float) -> None:
        outcome = self.outcome
        if not self._tokens:
            outcome.first_token_s = now_s
        elif (gap_s := now_s - outcome.last_token_s) > outcome.longest_gap_s:
            outcome.longest_gap_s = gap_s
        outcome.late_events += 0 < outcome.last_token_s < now_s - self._late_s
        self._tokens += tokens
        outcome.last_token_s, outcome.tokens = now_s, len(self._tokens)
        outcome.events += 1

    def judge(self, *, has_ended: bool) -> Outcome:
        outcome, tokens = self.outcome, self._tokens
        outcome.is_wrong = (
            bool(tokens) and tokens != answer(tokens[0], outcome.seed, self._length)[: len(tokens)]
        )
        if outcome.is_wrong:
            outcome.evidence = Evidence(msgspec.json.decode(self.prompt_ids or b"[]"), self._length, tokens)
        outcome.prompt_tokens = self.prompt_ids.count(b",") + 1 if tokens else 0
        outcome.is_complete = has_ended and len(tokens) >= self._length
        return outcome


class Exchange(asyncio.Protocol):
    """One connection, for one response. `trouble` is None only after a finish_reason and [DONE]."""

    def __init__(self, chat: Chat, host: str) -> None:
        self.chat, self._host = chat, host
        self.trouble: asyncio.Future[str | None] = asyncio.get_running_loop().create_future()
        self.begun_s = time.time()
        self.due_s = self.begun_s + HEADERS_S
        self._parser: Any = httptools.HttpResponseParser(cast(Any, self))
        self._unfinished, self._has_finished, self._now_s = b"", False, 0.0
        self.retry_after_s = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        cast(asyncio.Transport, transport).write(self.chat.request(self._host))

    def data_received(self, data: bytes) -> None:
        self._now_s = time.time()
        self.due_s = self._now_s + QUIET_S
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError:
            self.end("garbled")

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"retry-after":
            self.retry_after_s = int(value)

    def on_body(self, body: bytes) -> None:
        *events, self._unfinished = (self._unfinished + body).split(b"\n\n")
        for event in events:
            if self.trouble.done():
                return
            if event.startswith(b'data: {"error"'):
                self.end(f"error {_code_in(event)}")
            elif event == b"data: [DONE]":
                self.end(None if self._has_finished else "truncated")
            else:
                if not self.chat.prompt_ids and (found := _PROMPT.search(event)):
                    self.chat.prompt_ids = found[1]
                if self.chat.names is not None and len(self.chat.names) < 2:
                    self.chat.names |= {
                        name.decode(): value.decode() for name, value in _NAMES.findall(event)
                    }
                if found := _TOKENS.search(event):
                    self.chat.take(msgspec.json.decode(found[1]), self._now_s)
                self._has_finished |= _FINISHED.search(event) is not None

    def on_message_complete(self) -> None:
        status = self._parser.get_status_code()
        self.end("truncated" if status == 200 else f"{status} {_code_in(self._unfinished)}")

    def connection_lost(self, exc: Exception | None) -> None:
        self._parser = None  # It refers to us.
        self.end("disconnected")

    def end(self, trouble: str | None) -> None:
        if not self.trouble.done():
            self.trouble.set_result(trouble)


def _code_in(error: bytes) -> str:
    return found[1].decode() if (found := _ERROR_CODE.search(error)) else "unknown"


class Clients:
    def __init__(self, urls: Sequence[str], tenants: Mapping[str, str], traffic: Traffic, pace: Pace) -> None:
        """`tenants` is by key. The first is the largest."""
        self._urls, self._keys, self._traffic, self._pace = urls, list(tenants), traffic, pace
        self._tenants = tenants
        shares = [1 / rank for rank in range(1, len(tenants))]
        largest = sum(shares) * LARGEST_TENANTS_SHARE / (1 - LARGEST_TENANTS_SHARE)
        self._shares = list(itertools.accumulate([largest or 1, *shares]))
        self._shunned_until_s = dict.fromkeys(urls, 0.0)
        self._chats: dict[Chat, Exchange | None] = {}
        self._tally = Tally()

    async def run(self, start_s: float, tell: Callable[[str], None] = lambda _: None) -> list[Outcome]:
        """The ramp begins at `start_s`. Returns once the last stream has ended, and tells how it goes."""
        allow_many_connections()
        gc.set_threshold(100_000, 50, 1000)
        traffic, watching = self._traffic, asyncio.create_task(self._watch(tell))
        end_s, surge_s = (
            start_s + traffic.ramp_s + traffic.seconds,
            start_s + traffic.ramp_s + traffic.seconds // 3,
        )
        usual = (start_s + traffic.ramp_s * random.random() for _ in range(traffic.streams))
        extra = (
            surge_s + SURGE_RAMP_S * random.random() for _ in range(traffic.streams if traffic.surge_s else 0)
        )
        outcomes = await asyncio.gather(
            *(self._keep_chatting(at_s, end_s) for at_s in usual),
            *(self._keep_chatting(at_s, surge_s + traffic.surge_s, is_extra=True) for at_s in extra),
        )
        watching.cancel()
        return list(itertools.chain(*outcomes))

    async def _keep_chatting(self, begin_s: float, end_s: float, *, is_extra: bool = False) -> list[Outcome]:
        """The first answer is as if partly over, so that requests come at their usual rate from the start."""
        await asyncio.sleep(begin_s - time.time())
        outcomes, share = [], random.random()
        while (left_s := end_s - time.time()) > 0:
            usual = share * self._traffic.output_tokens * random.uniform(0.8, 1.2)
            length = max(
                math.ceil(min(usual, (left_s + 1 + 2 * random.random()) * self._pace.tokens_per_s)), 4
            )
            (chat := self._draw(length)).outcome.is_extra = is_extra
            outcomes.append(await self.complete(chat, end_s if is_extra else math.inf))
            share = 1
        return outcomes

    def _draw(self, length: int) -> Chat:
        seed, chars = random.getrandbits(63), self._traffic.prompt_chars
        start, (key,) = (
            random.randrange(len(_TEXT) - chars),
            random.choices(self._keys, cum_weights=self._shares),
        )
        chat = Chat(seed, f"{seed:x} {_TEXT[start : start + chars]}", length, key, self._pace.interval_s)
        chat.outcome.tenant, chat.names = self._tenants[key], {} if self._traffic.fingerprints else None
        return chat

    async def complete(self, chat: Chat, wanted_until_s: float = math.inf) -> Outcome:
        """One that has only been refused by `wanted_until_s` is given up."""
        outcome, self._chats[chat] = chat.outcome, None
        while trouble := await self._exchange(chat):
            outcome.troubles.append(trouble)
            self._tally.troubles[trouble] += 1
            is_passing = trouble.startswith(("error", "429", "503", "unreachable", "disconnected", "silent"))
            if not is_passing or _is_hopeless(outcome, time.time()):
                break
            if trouble.startswith("429") and (exchange := self._chats[chat]):
                outcome.refused_s = time.time()
                await asyncio.sleep(exchange.retry_after_s)
                if outcome.was_only_refused and time.time() > wanted_until_s:
                    break
                chat.shorten_to(4 + (wanted_until_s - time.time()) * self._pace.tokens_per_s)
            elif len(outcome.troubles) > 1:
                await asyncio.sleep(RETRY_S * random.uniform(0.5, 1.5))
        del self._chats[chat]
        self._tally.ended.append(chat.judge(has_ended=trouble is None))
        return outcome

    async def _exchange(self, chat: Chat) -> str | None:
        usable = [url for url, until_s in self._shunned_until_s.items() if until_s < time.time()]
        chat.outcome.urls.append(url := random.choice(usable or self._urls))
        exchange = self._chats[chat] = Exchange(chat, host := url.removeprefix("http://"))
        try:
            async with asyncio.timeout(CONNECT_S):
                connect = asyncio.get_running_loop().create_connection
                transport, _ = await connect(lambda: exchange, *split_address(host))
        except OSError:
            trouble: str | None = "unreachable"
        else:
            trouble = await exchange.trouble
            transport.abort()
        if trouble in ("unreachable", "silent"):
            self._shunned_until_s[url] = time.time() + SHUN_S
        return trouble

    async def _watch(self, tell: Callable[[str], None]) -> None:
        """At each whole second, note how far every stream is, and give up on connections that are silent."""
        while True:
            await asyncio.sleep(1.01 - time.time() % 1)
            now_s = time.time()
            for chat, exchange in self._chats.items():
                if chat.outcome.tokens:
                    chat.outcome.held[int(now_s)] = chat.outcome.tokens
                if exchange and (
                    now_s > exchange.due_s or _is_hopeless(chat.outcome, now_s, exchange.begun_s)
                ):
                    exchange.end("silent")
            if int(now_s) % TELL_EVERY_S == 0:
                tally, self._tally = self._tally, Tally()
                tell(tally.line(int(now_s), [chat.outcome for chat in self._chats]))


def _is_hopeless(outcome: Outcome, now_s: float, asked_s: float = 0) -> bool:
    """One that has only been refused is owed the answer to its last try."""
    since_s = asked_s if asked_s and outcome.was_only_refused else outcome.last_token_s or outcome.sent_s
    return now_s - since_s > PATIENCE_S
