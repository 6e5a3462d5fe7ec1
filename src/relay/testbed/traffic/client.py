"""One streamed completion over HTTP, written down as it happens.

This shares nothing with Relay's own client, so that a misreading of the API cannot hide in both.
"""

import asyncio
import dataclasses
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import aiohttp
import msgspec
from msgspec import Struct, field

from relay.testbed.traffic.record import End, Exchange, Failure, Record
from relay.testbed.traffic.workload import Request

MAX_SILENCE_S = 300  # Without a token. Far beyond a gateway's own deadline for a stalled stream.
MAX_RETRY_S = 120  # Of fruitless exchanges, after which a client that resumes gives up.
RETRY_PAUSE_S = 0.5  # Once every gateway has been tried.


class _Delta(Struct, frozen=True, gc=False):
    content: str = ""


class _Choice(Struct, gc=False):
    text: str = ""
    delta: _Delta = _Delta()  # A chat's.
    token_ids: list[int] | None = None
    finish_reason: str | None = None


class _Event(Struct, gc=False):
    choices: list[_Choice] = field(default_factory=list)
    error: Failure | None = None


_decode_event = msgspec.json.Decoder(_Event).decode


@dataclass(frozen=True)
class RecordingClient:
    http: aiohttp.ClientSession
    model: str
    on_tokens: Callable[[int, bool], None]  # How many came, and whether they are the request's first.
    # `Load.resumes` says why it is off.
    resumes: bool = False
    tenant_keys: Mapping[str, str] | None = None  # Behind API keys, only its key tells a tenant from another.
    shun_s: float = 0  # For this long it passes over a gateway that it has lost, as a load balancer would.
    _shunned_until_s: dict[str, float] = dataclasses.field(default_factory=dict)  # By URL.

    async def complete(self, request: Request, urls: Sequence[str], hang_up_after: int | None) -> Record:
        """Ask the first of `urls`. A client that resumes goes round them all until the stream is whole."""
        record = Record(request, [])
        while True:
            exchange = Exchange(self._choose(urls, len(record.exchanges)), time.time())
            held = record.token_ids
            record.exchanges.append(exchange)
            exchange.end = await self._exchange(request, held, exchange, hang_up_after)
            exchange.ended_s = time.time()
            if exchange.end in ("unreachable", "disconnected"):
                self._shunned_until_s[exchange.url] = exchange.ended_s + self.shun_s
            if not (self.resumes and _worth_resuming(record)):
                return record
            if len(record.exchanges) % len(urls) == 0:
                await asyncio.sleep(RETRY_PAUSE_S)

    def _choose(self, urls: Sequence[str], attempt: int) -> str:
        usable = [url for url in urls if self._shunned_until_s.get(url, 0) <= time.time()] or urls
        return usable[attempt % len(usable)]

    async def _exchange(
        self, request: Request, held: list[int], exchange: Exchange, hang_up_after: int | None
    ) -> End:
        route = "chat/completions" if request.agent else "completions"
        url, body = f"{exchange.url}/v1/{route}", self._body(request, held)
        try:
            async with (
                asyncio.timeout(MAX_SILENCE_S) as timer,
                self.http.post(url, json=body, headers=self._headers(request)) as response,
            ):
                exchange.status, exchange.retry_after = response.status, response.headers.get("Retry-After")
                if response.status != 200:
                    exchange.failure = _decode_event(await response.read()).error
                    return "refused"
                return await self._read(response, exchange, len(held), hang_up_after, timer)
        except aiohttp.ClientError:
            return "unreachable" if exchange.status is None else "disconnected"
        except TimeoutError:
            return "timed_out"
        except msgspec.DecodeError:
            return "garbled"

    async def _read(
        self,
        response: aiohttp.ClientResponse,
        exchange: Exchange,
        offset: int,
        hang_up_after: int | None,
        timer: asyncio.Timeout,
    ) -> End:
        finished = False
        async for line in response.content:
            if not line.startswith(b"data:"):
                continue
            data = line.removeprefix(b"data:")
            if data.strip() == b"[DONE]":
                return "complete" if finished else "truncated"
            event = _decode_event(data)
            if event.error is not None:
                exchange.failure = event.error
                return "error"
            for choice in event.choices:
                finished |= choice.finish_reason is not None
                exchange.text += choice.text + choice.delta.content
                if choice.token_ids:
                    self.on_tokens(len(choice.token_ids), offset + len(exchange.token_ids) == 0)
                    exchange.token_ids += choice.token_ids
                    exchange.arrivals.append((time.time(), len(choice.token_ids)))
                    timer.reschedule(asyncio.get_running_loop().time() + MAX_SILENCE_S)
            if hang_up_after is not None and offset + len(exchange.token_ids) >= hang_up_after:
                response.close()
                return "hung_up"
        return "truncated"

    def _headers(self, request: Request) -> dict[str, str]:
        key = (self.tenant_keys or {}).get(request.tenant.partition("@")[0])
        return {"Authorization": f"Bearer {key}"} if key else {}

    def _body(self, request: Request, held: list[int]) -> dict[str, object]:
        return {
            "model": self.model,
            "user": request.tenant,
            **(request.agent.conversation(request.prompt) if request.agent else {"prompt": request.prompt}),
            "max_tokens": request.max_tokens,
            "temperature": request.temperature,
            "top_p": request.top_p,
            "seed": request.seed,
            "stream": True,
            "ignore_eos": True,
            "return_token_ids": True,
            **({"structured_outputs": {"json": request.schema}, "steer": True} if request.schema else {}),
            **({"resume": {"token_ids": held}} if held else {}),
        }


def _worth_resuming(record: Record) -> bool:
    last = record.exchanges[-1]
    passing = last.end in ("error", "unreachable", "disconnected") or last.status in (429, 503)
    arrivals = record.arrivals
    progress_s = arrivals[-1][0] if arrivals else record.sent_s
    return passing and last.ended_s - progress_s < MAX_RETRY_S
