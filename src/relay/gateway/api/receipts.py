"""A front's side of the accounts: it names each request, and tells a core its usage and how it went.

What must always hold: every request to a route of the API is reported once it is over, however it ended.
"""

import hashlib
import secrets
import socket
import time
import zlib
from collections.abc import Callable, Container, Sequence
from functools import partial
from operator import attrgetter
from typing import Protocol

import structlog
from starlette.datastructures import Headers, MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from relay.gateway.api.choice import Choice
from relay.gateway.api.key_headers import keys_in
from relay.gateway.api.parsed_request import ParsedRequest
from relay.gateway.api.replies import Reply
from relay.gateway.errors import ApiError
from relay.gateway.protocol.bills import MAX_REQUEST_ID_CHARS, Label, Line, Summary
from relay.gateway.protocol.details import (
    Detail,
    Ending,
    choices_digest,
    hash_of_prompt,
    marks_of,
    tag_of_seed,
)
from relay.gateway.protocol.errands import Bill, Item
from relay.gateway.protocol.messages import Report
from relay.placement.record import Reason

_CLOCK = zlib.crc32(socket.gethostname().encode(errors="replace")) // 2

log = structlog.get_logger()


class Bookkeeper(Protocol):
    async def settle(self, report: Report, bill: Bill) -> bool:
        """Whether a core has saved it by now. If not, one will."""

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
        self._prompts: dict[int, bytes] = {}  # The hash of each, by its first choice.
        self.body = hashlib.sha256()
        self.sent_tokens: Callable[[Choice], int] = attrgetter("committed_tokens")
        self._began_ms, self._ended_ms = _now_ms(), 0
        self._ending, self._is_settled = Ending.OPEN, False

    @property
    def request_id(self) -> str:
        return self._bill.label.request_id

    @property
    def _age_s(self) -> float:
        return round(time.monotonic() - self._arrived_s, 4)

    def on_parsed(self, request: ParsedRequest, choices: Sequence[Choice], reply: Reply) -> None:
        self._request, self._choices, self._reply = request, choices, reply
        names = reply.serial, self._given_id or reply.id
        self._bill.label = Label(
            *names, len(choices), request.prompt_tokens, reply.model_name, is_resume=request.has_begun
        )

    def item(self, choice: Choice) -> Item:
        return Item(self._bill, partial(self._streamed, choice), choice.index)

    def on_admitted(self) -> None:
        self._queued_s = self._age_s

    def on_tokens(self) -> None:
        if self._first_token_s is None:
            self._first_token_s = self._age_s

    async def settle(self) -> None:
        """Call before the client is told its usage."""
        self._ending = Ending.COMPLETE
        self._is_settled = await self._bookkeeper.settle(self._report(has_lines=True), self._bill)

    def on_failing(self, error: ApiError) -> None:
        """A whole reply's tokens are yet in no book, and its error may take longer than this front has."""
        if self._request and not self._request.options.stream and self._first_token_s is not None:
            is_retriable = error.code in (Reason.SHUTDOWN, Reason.STALLED)
            self._ending, self._ended_ms = Ending.RETRIABLE if is_retriable else Ending.BROKEN, _now_ms()
            self._bookkeeper.report(self._report(has_lines=True), self._bill)

    def close(self, path: str) -> None:
        outcome = self.outcome or ("complete" if self.status else "disconnected")
        times = self._queued_s, self._first_token_s, self._age_s
        trace = self._headers.get("traceparent", "")[:256], self._headers.get("tracestate", "")[:512]
        summary = Summary(path, self.status, outcome, *times, self._bill.carried, *trace)
        if outcome == "complete":
            self._ending, has_lines = Ending.COMPLETE, not self._is_settled
        else:
            was_told = bool(self._request and self._request.options.stream and self._bill.grant)
            self._ending = max(self._ending, Ending.BROKEN)
            has_lines = was_told or self._first_token_s is not None
        self._bookkeeper.report(self._report(summary, has_lines=has_lines), self._bill)
        if self._request is None and outcome != "complete":  # Even if no core can be told.
            log.info("request refused", request_id=self.request_id, outcome=outcome)

    def _report(self, summary: Summary | None = None, *, has_lines: bool) -> Report:
        lines = tuple(self._line(each, each.committed_tokens) for each in self._choices if has_lines)
        tenant = self._request.tenant if self._request else ""
        return Report(0, self._keys, tenant, self._bill.label, lines, summary)

    def _streamed(self, choice: Choice) -> Line | None:
        assert self._request
        return self._line(choice, self.sent_tokens(choice)) if self._request.options.stream else None

    def _line(self, choice: Choice, tokens: int) -> Line:
        """As in a reply's `usage`, each prompt counts as its first choice found it."""
        assert self._request
        job, first = choice.job, choice.index - choice.index % len(self._request.seeds)
        if first not in self._prompts:
            self._prompts[first] = hash_of_prompt(self._bill.label.model, job.prompt)
        resumed = len(self._request.resumed)
        counts = tokens > resumed or self._ending == Ending.COMPLETE
        detail = Detail(
            self._ending,
            first,
            len(job.prompt) * counts,
            self._choices[first].cached_tokens * counts,
            marks_of(
                choice.output.tokens, resumed, tokens, salt=self._prompts[first] + self._request.steering
            ),
            self._request.is_resume,
            self.body.digest()[:8],
            _CLOCK,
            self._began_ms,
            self._ended_ms,
            self._reply.began_under or 0,
            self._request.answer,
            job.max_tokens,
            tag_of_seed(choice.seed),
            tag_of_seed(self._request.seeds[0]),
        )
        return Line(choice.index, choices_digest(self._prompts[first], job.sampling), resumed, tokens, detail)


def _now_ms() -> int:
    return time.time_ns() // 1_000_000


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

        async def receive_and_hash() -> Message:
            receipt.body.update((message := await receive()).get("body", b""))
            return message

        try:
            await self._app({**scope, "receipt": receipt}, receive_and_hash, send_with_id)
        except Exception:
            receipt.outcome = "internal_error"
            raise
        finally:
            receipt.close(scope["path"])
