"""The requests that a core knows of, in all its pools. Each has a *tab*, until its front says it is over.

What must always hold: a request joins the book's sums only if no other book can have a line of it.
"""

import asyncio
import secrets
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from functools import reduce
from pathlib import Path
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from relay.control.joining.tenants import Tenant
from relay.gateway.accounts.attempts import recency
from relay.gateway.accounts.book import RETRY_S, Book
from relay.gateway.accounts.records import COMPLETE, Part, RequestRecord
from relay.gateway.accounts.spans import Spans, open_spans
from relay.gateway.accounts.totals import OPEN_DAYS, Counts, Heading, Row, day_of
from relay.gateway.errors import ApiError
from relay.gateway.protocol.bills import Label, Line, Summary
from relay.gateway.protocol.details import tenants_digest
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import Report, Start
from relay.logs import USAGE_LOST
from relay.placement.record import Record
from relay.ring.messages import Job

IDLE_S = 20.0  # A tab with no stream is closed after this. Its front has been lost, or has left us.
SWEEP_EVERY_S = 5.0
MAX_USERS_A_DAY = 20_000  # Without keys, clients name their own tenants. Later names are counted as...
OTHER_USERS = "(other users)"

log = structlog.get_logger()


class Caller(NamedTuple):
    tenant: str | None  # None without a valid key.
    key: str | None
    model: str
    front: str


class Tab:
    def __init__(self, label: Label, caller: Caller, grant: Grant | None = None) -> None:
        self.label, self.caller, self.name = label, caller, secrets.token_hex(8)
        self.since, self.active_s = datetime.now(UTC), time.monotonic()
        began_s = min(now_s := time.time(), grant.at_s if grant else now_s)
        self.day = max(day_of(began_s), day_of(now_s, 1 - OPEN_DAYS))  # An earlier one may be closed.
        self.payer = caller.tenant  # Whose usage it counts as.
        self.sends = 0  # As in `Bill`: those that came here.
        self.lines: dict[int, Row] = {}  # By choice.
        self.streams: set[MeteredStream] = set()  # Those that are open.
        self.prompt_tokens = 0  # Zero until a ring has accepted it.
        self.generated_tokens = self.accepted_drafts = self.recoveries = 0  # Of streams that have ended.
        self.rings: dict[int, None] = {}

    def row_for(self, line: Line) -> Row:
        assert self.payer is not None
        detail, heading = line.detail, Heading(self.day, self.payer, self.caller.model)
        is_first = line.choice == detail.first_choice and detail.prompt_tokens > 0
        of_prompt = (detail.prompt_tokens, detail.cached_tokens) if is_first else (0, 0)
        counts = Counts(int(is_first and line.choice == 0), *of_prompt, line.output_tokens)
        name = f"{line.choice}/{self.label.serial}"
        digest = tenants_digest(line.digest, self.caller.tenant)
        row = Row(heading, counts, name, digest, line.resumed_tokens, is_open=True, detail=detail)
        row = self.lines[line.choice] = max(row, self.lines.get(line.choice, row), key=recency)
        return row

    def record(self, gateway: str) -> RequestRecord:
        counts = reduce(Counts.plus, (row.counts for row in self.lines.values()), Counts())
        return RequestRecord(
            request_id=self.label.request_id,
            serial=self.label.serial,
            arrived=self.since,
            **self.caller._asdict(),
            prompt_tokens=self.label.prompt_tokens,
            cached_tokens=counts.cached_tokens,
            output_tokens=counts.output_tokens,
            resumed_tokens=sum(row.resumed_tokens for row in self.lines.values()),
            generated_tokens=self.generated_tokens,
            accepted_drafts=self.accepted_drafts,
            recoveries=self.recoveries,
            gateways=(gateway,),
            rings=tuple(self.rings),
        )


class MeteredStream:
    def __init__(self, accounts: "Accounts", tab: Tab, start: Start) -> None:
        self.job: Job = start.job
        self._accounts, self._tab, self.committed = accounts, tab, len(start.committed)
        self.record: Record | None = None
        self.prompt_tokens = max(tab.label.prompt_tokens, len(start.job.prompt)) + self.committed

    @property
    def generated_tokens(self) -> int:
        return len(self.record.tokens) - self.committed if self.record else 0

    def on_accepted(self, record: Record) -> None:
        is_first, self._tab.prompt_tokens, self.record = (
            not self._tab.prompt_tokens,
            self.prompt_tokens,
            record,
        )
        if is_first:
            self._accounts.write_record(self._tab)

    def on_told(self, line: Line) -> None:
        self._accounts.book.put(self._tab.row_for(line))


class Accounts:
    def __init__(self, gateway: str, folder: Path) -> None:
        self._gateway, self.book = gateway, Book(folder)
        self._spans: Spans | None = None
        self._tabs: dict[str, Tab] = {}  # By serial.
        self._day, self._users = datetime.now(UTC).date(), set[str]()

    async def run(self) -> None:
        """For ever. It starts threads."""
        self._spans = open_spans()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.book.run())
            while True:
                await asyncio.sleep(SWEEP_EVERY_S)
                since_s = time.monotonic() - IDLE_S
                for tab in [tab for tab in self._tabs.values() if not tab.streams and tab.active_s < since_s]:
                    self._close(tab, is_alone=False, is_complete=False)

    @property
    def awaits_reports(self) -> bool:
        return bool(self._tabs)

    async def finish(self, deadline_s: float = 0) -> None:
        """Before the core exits."""
        while not (is_saved := await self.book.saved()) and time.monotonic() < deadline_s:  # noqa: ASYNC110
            await asyncio.sleep(RETRY_S)
        if not is_saved:
            log.error(USAGE_LOST, notice=f"No disk has taken this gateway's last usage: {self.book.unsaved}.")
        await self.book.records_written()
        if self._spans:
            await asyncio.to_thread(self._spans.flush)

    @contextmanager
    def metering(self, start: Start, caller: Caller, tenant: Tenant) -> Iterator[MeteredStream]:
        tab = self._tab_for(start.label, caller, start.grant, has_settings=tenant != Tenant(tenant.name))
        tab.streams.add(stream := MeteredStream(self, tab, start))
        try:
            yield stream
        finally:
            tab.streams.remove(stream)
            tab.active_s = time.monotonic()
            if record := stream.record:
                tab.generated_tokens += stream.generated_tokens
                tab.accepted_drafts += record.accepted_drafts
                tab.recoveries += record.recoveries
                tab.rings |= dict.fromkeys(record.rings)
                if not tab.streams and tab.label.serial in self._tabs:
                    self.write_record(tab)

    async def on_report(self, report: Report, caller: Caller) -> None:
        """Returns once the client may be told these lines. Raises ApiError if no disk has them."""
        tab = self._tab_for(report.label, caller, report.grant)
        for line in report.lines if tab.caller.tenant is not None else ():
            self.book.put(tab.row_for(line))
        if summary := report.summary:
            # A report with lines may be repeated to another core, if our answer to it is lost.
            is_alone = tab.sends == report.sends and not report.lines
            self._close(tab, is_alone=is_alone, is_complete=summary.outcome == COMPLETE)
            self.write_record(tab, summary)
        if report.lines and not await self.book.saved():
            raise ApiError(503, "disk_failed", "No gateway can save usage just now.")

    def write_record(self, tab: Tab, summary: Summary | None = None) -> None:
        record = tab.record(self._gateway)
        if summary:
            told = "path", "status", "outcome", "queued_s", "first_token_s", "duration_s", "carried"
            arrived = datetime.now(UTC) - timedelta(seconds=summary.duration_s)
            record = replace(record, arrived=arrived, **{name: getattr(summary, name) for name in told})
            if self._spans:
                self._spans.send(record, summary)
        self.book.record(tab.name, Part(tab.since, record), is_refusal=not (tab.prompt_tokens or tab.lines))

    def _tab_for(
        self, label: Label, caller: Caller, grant: Grant | None, *, has_settings: bool = False
    ) -> Tab:
        """A request stays its first caller's if that key is revoked. No other tenant can join it."""
        tab = self._tabs.get(label.serial)
        if not label.serial or (tab and caller.tenant not in (None, tab.caller.tenant)):
            tab, label = None, replace(label, serial=secrets.token_hex(12))
        if tab is None:
            tab = self._tabs[label.serial] = Tab(label, caller, grant)
            if caller.tenant and not (caller.key or has_settings or self._has_room_for(caller.tenant, tab)):
                tab.payer = OTHER_USERS
        tab.sends, tab.active_s = tab.sends + 1, time.monotonic()
        return tab

    def _has_room_for(self, user: str, tab: Tab) -> bool:
        if self._day != tab.since.date():
            self._day, self._users = tab.since.date(), set()
        if len(self._users) < MAX_USERS_A_DAY:
            self._users.add(user)
        return user in self._users

    def _close(self, tab: Tab, *, is_alone: bool, is_complete: bool) -> None:
        del self._tabs[tab.label.serial]
        is_summed = (
            is_alone
            and is_complete
            and not any(row.detail and row.detail.is_resume for row in tab.lines.values())
        )
        for row in tab.lines.values():
            self.book.put(row._replace(is_open=False, is_complete=is_complete, is_summed=is_summed))
