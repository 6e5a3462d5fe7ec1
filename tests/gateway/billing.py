"""A front's receipts and some coordinators' usage logs, in this process.

A test plays the clients and the links.
"""

import asyncio
import itertools
import json
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, closing, suppress
from functools import cache, reduce
from pathlib import Path
from random import Random

from msgspec.structs import replace
from starlette.datastructures import Headers

from relay.accounts.database import Database
from relay.accounts.open_requests import Accounts, Caller
from relay.accounts.pages import Page
from relay.accounts.totals import Counts, Row, Scope, Usage, is_imported
from relay.accounts.totals import total as total_of
from relay.front.outbox import Outbox
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.choice import make_choices
from relay.front.reply.receipts import Receipt
from relay.front.routes import ROUTES
from relay.gateway.errors import ApiError
from relay.gateway.interface import Progress
from relay.gateway.protocol.bills import Label, Line, Summary
from relay.gateway.protocol.messages import Report
from relay.migrations.accounts.totals import ImportedUsage
from relay.placement.terms import Reason
from tests.support.toy import TOY

PATH = "/v1/completions"
ACME = Caller("acme", None, "toy", "")


@cache
def model() -> ServedModel:
    return ServedModel(TOY)


def usage(database: Database, **scope) -> list[Usage]:
    usage_logs, wanted = (
        [usage_log for usage_log in database.versions() if not is_imported(usage_log)],
        Scope(**scope),
    )
    return total_of(
        [database.subtotal(usage_logs, wanted), ImportedUsage().subtotal(database, wanted)], wanted
    )


def total(database: Database, **scope) -> Counts:
    rows = usage(database, **scope)
    counts = (Counts(*(getattr(row, name) for name in Counts._fields)) for row in rows)
    return reduce(Counts.plus, counts, Counts())


def pages_for(source: Database, versions: dict[str, int]) -> list[Page]:
    """Some of what a copy with these versions lacks, of any usage log."""
    return source.pages_after(dict.fromkeys(source.versions(), 0) | versions)


def copy_some(source: Database, target: Database) -> bool:
    target.merge(pages := pages_for(source, target.versions()))
    return bool(pages)


def write(database: Database, usage_log: str, *rows: Row) -> None:
    """As that usage log's next version."""
    version = database.versions().get(usage_log, 0) + 1
    database.write(usage_log, 0, version, [(version, row) for row in rows], {})


def report_of(serial: str) -> Report:
    """Of a finished answer, with 10 prompt tokens and 7 of output."""
    return Report(0, (), "", Label(serial), Line(10, 0, 7), Summary(PATH, 200, "complete", 0, 0, 0, 0))


def accounts_in(folder: Path) -> Accounts:
    return Accounts("", folder)


async def save(coordinator: Accounts, report: Report) -> None:
    """However slow this machine's disk is."""
    with suppress(ApiError):
        await coordinator.on_report(report, ACME)
    while report.line and not await coordinator.usage_log.saved():  # noqa: ASYNC110
        await asyncio.sleep(0.1)


class Gateways:
    def __init__(self, folders: Sequence[Path]) -> None:
        self.folders, self.coordinators = folders, list(map(accounts_in, folders))
        self.running = [asyncio.create_task(each.run()) for each in self.coordinators]

    async def crash(self, at: int) -> None:
        self.running[at].cancel()
        await asyncio.wait([self.running[at]])
        self.coordinators[at] = accounts_in(self.folders[at])
        self.running[at] = asyncio.create_task(self.coordinators[at].run())

    async def ask(self, at: int = 0, **fields: object) -> "Request":
        return Request(self, at, fields)

    async def answer(self, at: int = 0, **fields: object) -> "Request":
        await (request := await self.ask(at, **fields)).finish()
        return request

    async def bill(self) -> Counts:
        """As every gateway gives it, once they have each other's usage logs."""
        await asyncio.gather(*(each.finish(deadline_s=float("inf")) for each in self.coordinators))
        copies = list(map(Database, self.folders))
        for source, target in itertools.permutations(copies, 2):
            while copy_some(source, target):
                pass
        (found,) = set(map(total, copies))
        for each in copies:
            with closing(each):
                each.check()
        return found


@asynccontextmanager
async def gateways(folder: Path, count: int = 2) -> AsyncIterator[Gateways]:
    opened = Gateways([folder / str(number) for number in range(count)])
    try:
        yield opened
    finally:
        for each in opened.running:
            each.cancel()


class Request:
    """One POST. Unless `fields` say otherwise, a greedy stream of 100 tokens after a prompt of 10."""

    def __init__(self, cluster: Gateways, at: int, fields: dict) -> None:
        plain = {
            "prompt": [300] * 10,
            "max_tokens": 100,
            "temperature": 0,
            "ignore_eos": True,
            "stream": True,
        }
        body = json.dumps(plain | fields).encode()
        parsed = ROUTES[PATH].prepare(body, model(), None)
        self.cluster, self.at, self.choices = cluster, at, make_choices(parsed, model())
        self._outbox, self._endings = Outbox(self._send, self._end), list[Report]()
        self._sending: list[asyncio.Task[bool]] = []
        self.receipt = Receipt(Headers(), self)
        self.reply = ROUTES[PATH].reply(parsed, self.choices, model())
        self.receipt.on_parsed(parsed, self.choices, self.reply)
        self._item = self.receipt.item(self.choices[0])
        self._bill = self._item.bill
        for each in self.choices:
            each.pass_over(Progress(parsed.resumed, (), ()))

    def tokens(self, choice: int = 0) -> list[int]:
        return list(self.choices[choice].output.tokens)

    def resume(self, tokens: int | None = None, choice: int = 0) -> dict:
        return {"token_ids": self.tokens(choice)[:tokens]}

    def generate(self, *counts: int) -> "Request":
        """So many for each choice. As a model's do, they depend on the prompt, the seed and those before."""
        for choice, count in zip(self.choices, counts, strict=False):
            sampling = choice.job.sampling
            for _ in range(min(count, choice.job.max_tokens - choice.committed_tokens)):
                text = (sampling.temperature and sampling.seed, *choice.job.prompt, *choice.output.tokens)
                choice.take(Progress([Random(hash(text)).randrange(300, 3000)], (), ()))
                self.receipt.on_tokens()
        return self

    async def tell(self) -> None:
        """As a front does of an open stream, twice a second."""
        if line := self._item.line():
            await self._send(Report(0, (), "", self._bill.label, line), self._bill)

    async def finish(self) -> None:
        self.generate(*[2**20] * len(self.choices))
        await self.receipt.settle()
        await self.end("complete")

    async def fail(self, reason: Reason) -> None:
        await self.end(reason.value)

    async def end(self, outcome: str = "disconnected") -> None:
        self.receipt.outcome = outcome
        self.receipt.close(PATH)
        await asyncio.gather(*self._sending)
        for each in self._endings:
            await self._send(each, self._bill)

    def coordinators_to_tell(self) -> list[int]:
        """More than one, if a coordinator's answer is lost."""
        return [self.at]

    async def settle(self, report: Report, bill) -> bool:
        """This and `report` implement `Bookkeeper`."""
        return await self._outbox.put(report, bill)

    def report(self, report: Report, bill) -> None:
        if report.line:
            self._sending.append(self._outbox.put(report, bill))
        else:
            self._end(report, bill)

    async def _send(self, report: Report, bill) -> None:
        for at in self.coordinators_to_tell():
            bill.sends += 1
            await save(self.cluster.coordinators[at], replace(report, sends=bill.sends))

    def _end(self, report: Report, _bill) -> None:
        self._endings.append(report)
