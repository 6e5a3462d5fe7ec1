"""The requests that a coordinator knows of, in all its pools. Each is *open* until its front says it is over.

What must always hold: a request joins its usage log's sums only if no other usage log can have a line of it.
"""

import asyncio
import secrets
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

import structlog
from msgspec.structs import replace

from relay.accounts.records import Part, RequestRecord
from relay.accounts.spans import Spans, open_spans
from relay.accounts.totals import LINE, Heading, Row, counts_in, day_of, outputs_row
from relay.accounts.usage_log import RETRY_S, UsageLog
from relay.cluster.keys.tenants import Tenant
from relay.cluster.roster import machine_of
from relay.gateway.errors import ApiError
from relay.gateway.protocol.bills import Label, Line, Summary
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import Report, Start
from relay.placement.record import Record
from relay.ring.messages import Job
from relay.system.logs import USAGE_LOST

AWAITED_S = 20.0  # A coordinator that is stopping waits no longer for the end of a request with no stream.
ABANDONED_S = 600.0  # Longer than a slow reader takes. Its front is lost or has left us, so its line stays.
SWEEP_EVERY_S = 5.0
OUTPUTS_A_LINE = 200  # So many counts in the `outputs_row` cost as much to save as one line does.
MAX_USERS_A_DAY = 20_000  # Without keys, clients name their own tenants. Later names are counted as...
OTHER_USERS = "(other users)"

log = structlog.get_logger()


class Caller(NamedTuple):
    tenant: str | None  # None without a valid key.
    key: str | None
    model: str
    front: str


class OpenRequest:
    def __init__(self, label: Label, caller: Caller, grant: Grant | None = None) -> None:
        self.label, self.caller, self.name = label, caller, secrets.token_hex(8)
        self.since, self.active_s = datetime.now(UTC), time.monotonic()
        self.day = day_of(min(time.time(), grant.at_s) if grant else time.time())
        self.payer = caller.tenant  # Whose usage it counts as.
        self.sends = 0  # As in `Bill`: those that came here.
        self.row_name = f"{LINE}{label.serial}\n{caller.tenant}"  # No tenant can reach another's lines.
        self._told: Line | None = None  # The latest.
        self.grown_in = 0  # The version of the usage log in which the `outputs_row` last raised its count.
        self.streams: set[MeteredStream] = set()  # Those that are open.
        self.prompt_tokens = 0  # Zero until a ring has accepted it.
        self.generated_tokens = self.accepted_drafts = self.recoveries = 0  # Of streams that have ended.
        self.rings: dict[int, None] = {}

    @property
    def line(self) -> Row | None:
        return self._row_of(self._told) if self._told else None

    def _row_of(self, line: Line) -> Row:
        assert self.payer is not None
        heading = Heading(self.day, self.payer, self.caller.model)
        return Row(heading, counts_in(line), self.row_name, is_open=True, is_final=line.is_final)

    def take(self, line: Line) -> Row:
        """Returns its line as it is now."""
        row = self._row_of(line)
        if (before := self.line) and before.recency >= row.recency:
            return before
        self._told = line
        return row

    def take_if_longer(self, line: Line) -> bool:
        """Takes it only if nothing is new in it but more output."""
        if (last := self._told) is None or last.is_final or line.is_final:
            return False
        has_same_input = last.prompt_tokens == line.prompt_tokens and last.cached_tokens == line.cached_tokens
        if is_longer := has_same_input and line.prompt_tokens > 0 and line.output_tokens > last.output_tokens:
            self._told = line
        return is_longer

    def is_idle_for(self, seconds: float) -> bool:
        return not self.streams and self.active_s < time.monotonic() - seconds

    def record(self, gateway: str) -> RequestRecord:
        counts = counts_in(self._told)
        return RequestRecord(
            request_id=self.label.request_id,
            serial=self.label.serial,
            arrived=self.since,
            **self.caller._asdict(),
            prompt_tokens=self.label.prompt_tokens + self.label.resumed_tokens,
            cached_tokens=counts.cached_tokens,
            output_tokens=counts.output_tokens,
            resumed_tokens=self.label.resumed_tokens,
            generated_tokens=self.generated_tokens,
            accepted_drafts=self.accepted_drafts,
            recoveries=self.recoveries,
            gateways=(gateway,),
            rings=tuple(self.rings),
        )


class MeteredStream:
    def __init__(self, accounts: "Accounts", request: OpenRequest, start: Start) -> None:
        self.job: Job = start.job
        self._accounts, self.request, self.committed = accounts, request, len(start.committed)
        self.record: Record | None = None
        self.prompt_tokens = max(request.label.prompt_tokens, len(start.job.prompt)) + self.committed

    @property
    def generated_tokens(self) -> int:
        return len(self.record.tokens) - self.committed if self.record else 0

    def on_accepted(self, record: Record) -> None:
        is_first = not self.request.prompt_tokens
        self.request.prompt_tokens, self.record = self.prompt_tokens, record
        if is_first:
            self._accounts.write_record(self.request)


class Accounts:
    def __init__(self, gateway: str, folder: Path) -> None:
        self._gateway, self.usage_log = gateway, UsageLog(folder, machine_of(gateway))
        self._spans: Spans | None = None
        self._open_requests: dict[str, OpenRequest] = {}  # By serial.
        self._outputs: dict[str, int] = {}  # As in `outputs_row`.
        self._day, self._users = datetime.now(UTC).date(), set[str]()

    async def run(self) -> None:
        """For ever. It starts threads."""
        self._spans = open_spans()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.usage_log.run())
            while True:
                await asyncio.sleep(SWEEP_EVERY_S)
                abandoned = [each for each in self._open_requests.values() if each.is_idle_for(ABANDONED_S)]
                for request in abandoned:
                    self._close(request, is_alone=False)

    @property
    def awaits_reports(self) -> bool:
        return not all(request.is_idle_for(AWAITED_S) for request in self._open_requests.values())

    async def finish(self, deadline_s: float = 0) -> None:
        """Before the coordinator exits."""
        while not (is_saved := await self.usage_log.saved()) and time.monotonic() < deadline_s:  # noqa: ASYNC110
            await asyncio.sleep(RETRY_S)
        if not is_saved:
            for request in self._open_requests.values():  # So that the notice counts their latest tokens.
                if (line := request.line) and not self.usage_log.has_saved(request.grown_in):
                    self.usage_log.put(line)
            notice = f"No disk has taken this gateway's last usage: {self.usage_log.unsaved}."
            log.error(USAGE_LOST, notice=notice)
        await self.usage_log.records_written()
        if self._spans:
            await asyncio.to_thread(self._spans.flush)

    @contextmanager
    def metering(self, start: Start, caller: Caller, tenant: Tenant) -> Iterator[MeteredStream]:
        has_settings = tenant != Tenant(tenant.name)
        request = self._request_for(start.label, caller, start.grant, has_settings=has_settings)
        request.streams.add(stream := MeteredStream(self, request, start))
        try:
            yield stream
        finally:
            request.streams.remove(stream)
            request.active_s = time.monotonic()
            if record := stream.record:
                request.generated_tokens += stream.generated_tokens
                request.accepted_drafts += record.accepted_drafts
                request.recoveries += record.recoveries
                request.rings |= dict.fromkeys(record.rings)
                if not request.streams and request.label.serial in self._open_requests:
                    self.write_record(request)

    def on_told(self, lines: Sequence[tuple[OpenRequest, Line]]) -> None:
        grown, are_few = list[OpenRequest](), len(lines) * OUTPUTS_A_LINE < len(self._outputs)
        for request, line in lines:
            if not self._is_billed(request):
                continue
            if not are_few and request.take_if_longer(line):
                self._outputs[request.row_name] = line.output_tokens
                grown.append(request)
            else:
                self.usage_log.put(request.take(line))
        if grown:
            self.usage_log.put(outputs_row(self._outputs))
        for request in grown:
            request.grown_in = self.usage_log.tail.version

    def _is_billed(self, request: OpenRequest) -> bool:
        """A link that its front has left may deliver a line after the request's end."""
        return request.caller.tenant is not None and self._open_requests.get(request.label.serial) is request

    async def on_report(self, report: Report, caller: Caller) -> None:
        """Returns once the client may be told this line. Raises ApiError if no disk has it."""
        request = self._request_for(report.label, caller, report.grant)
        if report.line and self._is_billed(request):
            self.usage_log.put(request.take(report.line))
        if report.summary:
            # A report with a line may be repeated to another coordinator, if our answer to it is lost.
            self._close(request, is_alone=request.sends == report.sends and not report.line)
            self.write_record(request, report.summary)
        if report.line and not await self.usage_log.saved():
            raise ApiError(503, "disk_failed", "No gateway can save usage just now.")

    def write_record(self, request: OpenRequest, summary: Summary | None = None) -> None:
        record = request.record(self._gateway)
        if summary:
            told = "path", "status", "outcome", "queued_s", "first_token_s", "duration_s", "carried"
            arrived = datetime.now(UTC) - timedelta(seconds=summary.duration_s)
            record = replace(record, arrived=arrived, **{name: getattr(summary, name) for name in told})
            if self._spans:
                self._spans.send(record, summary)
        is_refusal = not (request.prompt_tokens or request.line)
        self.usage_log.record(request.name, Part(request.since, record), is_refusal=is_refusal)

    def _request_for(
        self, label: Label, caller: Caller, grant: Grant | None, *, has_settings: bool = False
    ) -> OpenRequest:
        """A request stays its first caller's if that key is revoked. No other tenant can join it."""
        request = self._open_requests.get(label.serial)
        if not label.serial or (request and caller.tenant not in (None, request.caller.tenant)):
            request, label = None, replace(label, serial=secrets.token_hex(12))
        if request is None:
            request = self._open_requests[label.serial] = OpenRequest(label, caller, grant)
            if caller.tenant and not (
                caller.key or has_settings or self._has_room_for(caller.tenant, request)
            ):
                request.payer = OTHER_USERS
        request.sends, request.active_s = request.sends + 1, time.monotonic()
        return request

    def _has_room_for(self, user: str, request: OpenRequest) -> bool:
        if self._day != request.since.date():
            self._day, self._users = request.since.date(), set()
        if len(self._users) < MAX_USERS_A_DAY:
            self._users.add(user)
        return user in self._users

    def _close(self, request: OpenRequest, *, is_alone: bool) -> None:
        del self._open_requests[request.label.serial]
        if (line := request.line) and is_alone:
            self.usage_log.add_to_sum(line)
        elif line:
            self.usage_log.put(line._replace(is_open=False))
        if self._outputs.pop(request.row_name, None) and not self._outputs:
            self.usage_log.put(outputs_row({}))
