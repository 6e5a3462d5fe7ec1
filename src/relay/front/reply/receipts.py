"""A front's side of the accounts: it names each request, and tells a coordinator its usage and how it went.

What must always hold: every request to a route of the API is reported once it is over, however it ended.
"""

import asyncio
import secrets
import time
from collections.abc import Callable, Container, Sequence
from operator import attrgetter
from typing import Protocol

import structlog
from msgspec.structs import replace
from starlette.datastructures import Headers, MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from relay.front.http.key_headers import keys_in
from relay.front.reply.choice import Choice
from relay.front.reply.replies import Reply
from relay.front.request.parsed_request import ParsedRequest
from relay.front.streams.pending_requests import Bill, Item
from relay.gateway.protocol.bills import MAX_REQUEST_ID_CHARS, Label, Line, Summary
from relay.gateway.protocol.messages import Report
from relay.gateway.protocol.timing import FrontTiming

TELL_S = FrontTiming().tell_s
REMIND_S = 5.0  # A coordinator that is stopping waits only for requests of which it hears.
_COMMITTED = attrgetter("committed_tokens")

log = structlog.get_logger()


class Bookkeeper(Protocol):
    async def settle(self, report: Report, bill: Bill) -> bool:
        """Whether a coordinator has saved it by now. If not, one will."""

    def report(self, report: Report, bill: Bill) -> None:
        """Nobody waits for this one."""


class Receipt:
    def __init__(self, headers: Headers, bookkeeper: Bookkeeper) -> None:
        self._headers, self._bookkeeper, self._arrived_s = headers, bookkeeper, time.monotonic()
        given, serial = headers.get("x-request-id", ""), secrets.token_hex(12)
        is_usable = given.isascii() and given.isprintable() and len(given) <= MAX_REQUEST_ID_CHARS
        self._given_id = given if is_usable else ""
        self._bill = Bill(Label(serial, self._given_id or f"req_{serial}"))
        self._keys = keys_in(headers)
        self.status: int | None = None
        self.outcome: str | None = None
        self._queued_s: float | None = None
        self._first_token_s: float | None = None
        self._request: ParsedRequest | None = None
        self._choices: Sequence[Choice] = ()
        self.sent_tokens: Callable[[Choice], int] = _COMMITTED
        self._has_reported = self._is_settled = False
        self._telling: asyncio.TimerHandle | None = None

    @property
    def request_id(self) -> str:
        return self._bill.label.request_id

    @property
    def _age_s(self) -> float:
        return round(time.monotonic() - self._arrived_s, 4)

    def on_parsed(self, request: ParsedRequest, choices: Sequence[Choice], reply: Reply) -> None:
        self._request, self._choices = request, choices
        names = reply.serial, self._given_id or reply.id
        sizes, resumed = (len(choices), request.prompt_tokens), len(request.resumed)
        self._bill.label = Label(*names, *sizes, reply.model_name, request.has_begun, resumed)

    def item(self, choice: Choice) -> Item:
        return Item(self._bill, self._streamed, choice.index)

    def on_admitted(self) -> None:
        self._queued_s = self._age_s

    def on_tokens(self) -> None:
        if self._first_token_s is None:
            self._first_token_s = self._age_s

    def on_generated(self) -> None:
        """Its streams have closed, and so no longer tell a coordinator what a slow reader has been sent."""
        self._tell_later(time.monotonic())

    def _tell_later(self, told_s: float) -> None:
        self._telling = asyncio.get_running_loop().call_later(TELL_S, self._tell_sent, told_s)

    def _tell_sent(self, told_s: float) -> None:
        line, now_s = self._streamed() or Line(), time.monotonic()
        if line != (self._bill.told or Line()) or now_s >= told_s + REMIND_S:
            self._has_reported, self._bill.told, told_s = True, line, now_s
            self._bookkeeper.report(self._report(line), self._bill)
        self._tell_later(told_s)

    def _stop_telling(self) -> None:
        if self._telling:
            self._telling.cancel()

    async def settle(self) -> None:
        """Call before the client is told its usage."""
        self._stop_telling()
        self._has_reported, report = True, self._report(self._line(is_complete=True))
        self._is_settled = await self._bookkeeper.settle(report, self._bill)

    def close(self, path: str) -> None:
        self._stop_telling()
        outcome = self.outcome or ("complete" if self.status else "disconnected")
        times = self._queued_s, self._first_token_s, self._age_s
        trace = self._headers.get("traceparent", "")[:256], self._headers.get("tracestate", "")[:512]
        summary = Summary(path, self.status, outcome, *times, self._bill.carried, *trace)
        last = self._last_line(is_complete=outcome == "complete")
        self._bookkeeper.report(self._report(last, summary), self._bill)
        if self._request is None and outcome != "complete":  # Even if no coordinator can be told.
            log.info("request refused", request_id=self.request_id, outcome=outcome)

    def _last_line(self, *, is_complete: bool) -> Line | None:
        """None if a coordinator has saved all that there is to bill."""
        if self._request is None or (is_complete and self._is_settled):
            return None
        line = replace(self._line(is_complete=is_complete), is_final=True)
        return line if line.prompt_tokens or self._has_reported else None

    def _report(self, line: Line | None, summary: Summary | None = None) -> Report:
        tenant = self._request.tenant if self._request else ""
        return Report(0, self._keys, tenant, self._bill.label, line, summary)

    def _streamed(self) -> Line | None:
        assert self._request
        if not self._request.options.stream:
            return None
        if len(self._choices) == 1:  # As `_line`, which is too slow for every stream twice a second.
            (choice,), resumed = self._choices, len(self._request.resumed)
            new_tokens = self.sent_tokens(choice) - resumed
            return Line(choice.input_tokens, choice.cached_tokens, new_tokens) if new_tokens > 0 else None
        line = self._line(tokens_of=self.sent_tokens)
        return line if line.prompt_tokens else None

    def _line(self, *, is_complete: bool = False, tokens_of: Callable[[Choice], int] = _COMMITTED) -> Line:
        """As in the reply's `usage`. Short of a complete reply, a prompt counts once it has a new token."""
        assert self._request
        resumed, per_prompt = len(self._request.resumed), len(self._request.seeds)
        prompt_tokens = cached_tokens = output_tokens = 0
        for first in range(0, len(self._choices), per_prompt):
            choices = self._choices[first : first + per_prompt]
            new_tokens = sum(max(tokens_of(each) - resumed, 0) for each in choices)
            if new_tokens or is_complete:
                prompt_tokens += len(choices[0].job.prompt) + resumed
                cached_tokens += choices[0].cached_tokens
                output_tokens += new_tokens
        return Line(prompt_tokens, cached_tokens, output_tokens)


class Receipts:
    """Leaves a `receipt` in the scope of each POST to one of these paths, and puts its id in the reply."""

    def __init__(self, app: ASGIApp, bookkeeper: Bookkeeper, paths: Container[str]) -> None:
        self._app, self._bookkeeper, self._paths = app, bookkeeper, paths

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["method"] != "POST" or scope["path"] not in self._paths:
            return await self._app(scope, receive, send)
        receipt = Receipt(Headers(scope=scope), self._bookkeeper)

        async def send_with_id(message: Message) -> None:
            if message["type"] == "http.response.start":
                receipt.status, headers = message["status"], MutableHeaders(scope=message)
                headers["x-request-id"] = headers["request-id"] = receipt.request_id
            await send(message)

        try:
            await self._app({**scope, "receipt": receipt}, receive, send_with_id)
        except Exception:
            receipt.outcome = "internal_error"
            raise
        finally:
            receipt.close(scope["path"])
