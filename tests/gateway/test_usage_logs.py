"""Usage logs add up to what clients were sent, however they are copied, and however old a copy is (P113)."""

import asyncio
import math
import shutil
import sqlite3
from contextlib import ExitStack, closing
from functools import partialmethod
from operator import le
from random import Random
from threading import Timer

import pytest
from structlog.testing import capture_logs

from relay.accounts.database import FILE, Database
from relay.accounts.open_requests import MAX_USERS_A_DAY, OTHER_USERS, Accounts, Caller, OpenRequest
from relay.accounts.pages import PAGE_ROWS
from relay.accounts.records import Part
from relay.accounts.schema import MAX_RECORDS
from relay.accounts.totals import OUTPUTS, Counts, Heading, Row, Usage
from relay.accounts.usage_log import UsageLog
from relay.backend.interface import Sampling
from relay.cluster.keys.tenants import Tenant
from relay.gateway.protocol.bills import Label, Line, Summary
from relay.gateway.protocol.messages import Report, Start
from relay.ring.messages import Job
from relay.system.logs import USAGE_LOST
from tests.gateway.billing import (
    ACME,
    accounts_in,
    copy_some,
    pages_for,
    report_of,
    save,
    total,
    usage,
    write,
)

MONDAY = Heading("2026-01-05", "acme", "toy")
COMPLETE = Summary("/v1/completions", 200, "complete", 0, 0, 0, 0)


@pytest.fixture
def one(tmp_path):
    with closing(Database(tmp_path / "one")) as database:
        yield database


@pytest.fixture
def other(tmp_path):
    with closing(Database(tmp_path / "other")) as database:
        yield database


@pytest.mark.long
@pytest.mark.parametrize("seed", range(10))
def test_reports_that_go_to_any_coordinators_any_number_of_times_count_once_and_no_total_falls(
    seed, tmp_path
):
    async def story() -> None:
        rng, folders = Random(seed), [tmp_path / name for name in "abc"]
        copies, coordinators = list(map(Database, folders)), [accounts_in(folder) for folder in folders]
        running = [asyncio.create_task(coordinator.run()) for coordinator in coordinators]
        sent, seen = Counts(), [Counts()] * 3
        for number in range(60):
            label, at, sends = Label(f"request {number}"), rng.randrange(3), 0
            counts = sorted(rng.sample(range(1, 99), 3))
            for tokens in (*counts, None):
                line = Line(10, 4, tokens or counts[-1])
                for _ in range(1 + (rng.random() < 0.1)):  # Its answer was lost.
                    at, sends = rng.randrange(3) if rng.random() < 0.15 else at, sends + 1
                    told = (None, COMPLETE) if tokens is None else (line, None)
                    await save(coordinators[at], Report(0, (), "", label, *told, sends))
                if rng.random() < 0.05:  # It crashes.
                    running[at].cancel()
                    coordinators[at] = accounts_in(folders[at])
                    running[at] = asyncio.create_task(coordinators[at].run())
                copy_some(*rng.sample(copies, 2))
                most, before, seen = (
                    sent.plus(Counts(1, 10, 4, line.output_tokens)),
                    seen,
                    list(map(total, copies)),
                )
                assert all(
                    all(map(le, last, now)) and all(map(le, now, most))
                    for last, now in zip(before, seen, strict=True)
                )
            sent = most
        await asyncio.gather(*(coordinator.finish() for coordinator in coordinators))
        for source, target in zip(copies * 2, (copies * 2)[1:], strict=False):
            copy_some(source, target)

        assert list(map(total, copies)) == [sent] * 3
        kept = {row.name for page in pages_for(copies[0], {}) for _, row in page.entries}
        assert 1 < len(kept) < 45  # The rest are in the sums.

    asyncio.run(story())


def test_a_new_file_opens_though_another_process_is_just_making_it(tmp_path, monkeypatch):
    monkeypatch.setattr("relay.accounts.database.LOCK_TIMEOUT_S", 600)
    maker = sqlite3.connect(tmp_path / FILE, check_same_thread=False)
    maker.execute("BEGIN IMMEDIATE")
    Timer(0.3, maker.close).start()

    with closing(Database(tmp_path)) as database:
        assert usage(database) == []


def test_a_long_usage_log_is_copied_in_pages_and_is_never_overcounted_on_the_way(one, other):
    write(one, "book", Row(MONDAY, Counts(1), "/open", is_open=True))
    copy_some(one, other)
    write(one, "book", Row(MONDAY, Counts(), "/open"), Row(MONDAY, Counts(1)))
    for version in range(3, 7):
        headings = (MONDAY._replace(tenant=f"{version} {number}") for number in range(PAGE_ROWS // 2))
        write(one, "book", *(Row(each, Counts(output_tokens=1)) for each in headings))

    totals = []
    while copy_some(one, other):
        totals.append(total(other))
    assert len(totals) > 1 and {each.requests for each in totals} == {1} and totals[-1] == total(one)


def test_an_old_disk_catches_up_and_takes_nothing_back(other, tmp_path):
    for version in (1, 2):
        shutil.rmtree(tmp_path / "old", ignore_errors=True)
        with closing(Database(tmp_path / "own")) as own:
            shutil.copytree(tmp_path / "own", tmp_path / "old")
            for _ in range(2):  # As after an error that came too late to undo the write.
                own.write(
                    "book",
                    0,
                    version,
                    [(version, Row(MONDAY, Counts(version, 5 * version, 0, 7 * version)))],
                    {},
                )
            copy_some(own, other)
    with closing(Database(tmp_path / "old")) as old:
        write(old, "next life", Row(MONDAY, Counts(1, 1, 1, 1)))
        copy_some(old, other)
        copy_some(other, old)

        assert usage(old) == usage(other) == [Usage("acme", "toy", 3, 11, 1, 15)]


@pytest.mark.long
@pytest.mark.untimed
def test_endless_names_without_keys_take_bounded_room_and_each_request_counts_once(
    one, other, tmp_path, monkeypatch
):
    monkeypatch.setattr("relay.accounts.usage_log.PATIENCE_S", 600)  # A busy machine is no stalled disk.
    monkeypatch.setattr(UsageLog, "saved", partialmethod(UsageLog.saved, 600))

    async def tell(coordinator: Accounts, tenant: str, key: str | None = None):
        await coordinator.on_report(report_of(tenant), Caller(tenant, key, "toy", ""))

    async def story() -> None:
        crowded, quiet = coordinators = [accounts_in(tmp_path / name) for name in ("one", "other")]
        running = [asyncio.create_task(coordinator.run()) for coordinator in coordinators]
        await asyncio.gather(*(tell(crowded, f"user {number}") for number in range(MAX_USERS_A_DAY + 50)))
        await asyncio.gather(tell(crowded, "acme", "key"), tell(crowded, "carried"), tell(quiet, "carried"))
        await asyncio.gather(*(coordinator.finish(deadline_s=float("inf")) for coordinator in coordinators))
        for task in running:
            task.cancel()

    asyncio.run(story())
    copy_some(other, one)

    requests = {row.tenant: row.requests for row in usage(one)}
    assert (len(requests), requests["acme"], requests[OTHER_USERS]) == (MAX_USERS_A_DAY + 2, 1, 51)


@pytest.mark.parametrize("name", ["", "007", "1e3", "null", "a\0b", '["x"]', "é🙂'\";--"])
def test_a_tenants_name_stays_text(one, other, name):
    write(one, "1e5", Row(MONDAY._replace(tenant=name), Counts(1)))
    copy_some(one, other)

    assert [row.tenant for row in usage(other)] == [name] and other.versions() == {"1e5": 1}


@pytest.mark.parametrize("name", ["a\0b", "\0", '["x"]', "é🙂'\";--"])
def test_a_line_that_joins_its_sum_counts_once_whatever_its_tenants_name(one, name):
    heading, line = MONDAY._replace(tenant=name), f"/serial\n{name}"
    write(one, "book", Row(heading, Counts(1), line, is_open=True))
    write(one, "book", Row(heading, Counts(), line), Row(heading, Counts(1)))

    assert total(one).requests == 1


@pytest.mark.long
@pytest.mark.untimed
def test_a_flood_of_refusals_pushes_out_only_older_refusals(one):
    def part(request_id: str) -> Part:
        return Part(
            (open_request := OpenRequest(Label("serial", request_id), ACME)).since,
            open_request.record("gateway"),
        )

    one.write("a", 0, 0, [], {"served": {"a": part("served")}, "refused": {"b": part("refused")}})
    flood = dict.fromkeys(map(str, range(MAX_RECORDS["refused"])), part("flood"))
    one.write("a", 0, 0, [], {"refused": flood})

    assert [len(one.parts(request_id, 9)) for request_id in ("served", "refused", "flood")] == [1, 0, 9]


def test_a_record_that_is_written_again_pushes_out_no_other(one, monkeypatch):
    monkeypatch.setitem(MAX_RECORDS, "served", 10)
    for number in range(12):
        request = OpenRequest(Label("serial", str(number)), ACME)
        for gateway in "begun", "ended", "summed":
            one.write("a", 0, 0, [], {"served": {request.name: Part(request.since, request.record(gateway))}})

    kept = [(each.record.request_id, *each.record.gateways) for each in one.parts(None, 99)]
    assert kept == [(str(number), "summed") for number in range(11, 1, -1)]


def test_open_streams_counts_are_saved_without_their_lines_and_outlive_their_coordinator(tmp_path, other):
    async def story() -> list[str]:
        running = asyncio.create_task((accounts := accounts_in(tmp_path)).run())
        job, tail = Job("acme", (1,) * 10, 99, Sampling(0)), accounts.usage_log.tail
        with ExitStack() as stack:
            starts = [Start(1, (), job, (), Label(serial)) for serial in "abc"]
            requests = [
                stack.enter_context(accounts.metering(each, ACME, Tenant("acme"))).request for each in starts
            ]
            accounts.on_told([(each, Line(10, 0, 1)) for each in requests])
            await accounts.finish(math.inf)
            version = tail.version
            accounts.on_told([(each, Line(10, 0, 5)) for each in requests])
            changed = [row.name for _, row in tail.changed(version)]
            accounts.on_told([(requests[1], Line(10, 0, 3))])  # It came late.
        await save(accounts, Report(0, (), "", Label("a"), Line(10, 0, 4, is_final=True)))
        running.cancel()
        return changed

    assert asyncio.run(story()) == [OUTPUTS]
    with closing(Database(tmp_path)) as database:
        copy_some(database, other)
        assert total(database) == total(other) == Counts(3, 30, 0, 4 + 5 + 5)


def test_the_notice_of_lost_usage_has_open_streams_latest_counts_and_none_that_were_saved(tmp_path):
    async def story() -> None:
        accounts, job = accounts_in(tmp_path), Job("acme", (1,) * 10, 99, Sampling(0))
        running = asyncio.create_task(accounts.run())
        with ExitStack() as stack:
            starts = [Start(1, (), job, (), Label(serial)) for serial in "ab"]
            saved, unsaved = (
                stack.enter_context(accounts.metering(each, ACME, Tenant("acme"))).request for each in starts
            )
            for tokens in (1, 5):
                accounts.on_told([(each, Line(10, 0, tokens)) for each in (saved, unsaved)])
            await accounts.finish(math.inf)
            running.cancel()  # As if its disk had stalled.
            await asyncio.wait([running])
            accounts.on_told([(unsaved, Line(10, 0, 70))])
            await accounts.finish()

    with capture_logs() as said:
        asyncio.run(story())

    assert said[-1]["event"] == USAGE_LOST and str(Counts(1, 10, 0, 70)) in said[-1]["notice"]
