"""A front's receipts and some cores' books, in this process. A test plays the clients and the links."""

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

from relay.gateway.accounts.database import Database
from relay.gateway.accounts.tabs import Accounts, Caller
from relay.gateway.accounts.totals import Counts, Row
from relay.gateway.api.choice import make_choices
from relay.gateway.api.receipts import Receipt
from relay.gateway.api.routes import ROUTES
from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import ApiError, error_for
from relay.gateway.interface import Progress
from relay.gateway.protocol.bills import Label, Line, Summary
from relay.gateway.protocol.details import Detail, Ending
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import Report
from relay.placement.record import Reason
from tests.support.toy import TOY

PATH = "/v1/completions"


@cache
def model() -> ServedModel:
    return ServedModel(TOY)


def total(database: Database, *days: str) -> Counts:
    rows = database.usage(*days)
    counts = (Counts(*(getattr(row, name) for name in Counts._fields)) for row in rows)
    return reduce(Counts.plus, counts, Counts())


def copy_some(source: Database, target: Database) -> bool:
    target.merge(pages := source.pages_for(target.books()))
    return bool(pages)


def write(database: Database, book: str, *rows: Row) -> None:
    """As that book's next version."""
    version = database.versions().get(book, 0) + 1
    database.write(book, 0, version, [(version, row) for row in rows], {})


def report_of(serial: str) -> Report:
    """Of a finished answer, with 10 prompt tokens and 7 of output."""
    line = Line(0, "digest", 0, 7, Detail(Ending.COMPLETE, 0, 10, 0, b"", False, b"", 0, 1))
    return Report(0, (), "", Label(serial), (line,), Summary(PATH, 200, "complete", 0, 0, 0, 0))


def accounts_in(folder: Path) -> Accounts:
    return Accounts("", folder)


async def save(core: Accounts, report: Report) -> None:
    """However slow this machine's disk is."""
    with suppress(ApiError):
        await core.on_report(report, Caller("acme", None, "toy", ""))
    while report.lines and not await core.book.saved():  # noqa: ASYNC110
        await asyncio.sleep(0.1)


class Gateways:
    def __init__(self, folders: Sequence[Path]) -> None:
        self.folders, self.cores = folders, list(map(accounts_in, folders))
        self.running = [asyncio.create_task(each.run()) for each in self.cores]
        self.clock_ms = itertools.count(1)

    async def crash(self, at: int) -> None:
        self.running[at].cancel()
        await asyncio.wait([self.running[at]])
        self.cores[at] = accounts_in(self.folders[at])
        self.running[at] = asyncio.create_task(self.cores[at].run())

    async def ask(self, at: int = 0, **fields: object) -> "Request":
        await (request := Request(self, at, fields)).tell()
        return request

    async def answer(self, at: int = 0, **fields: object) -> "Request":
        await (request := await self.ask(at, **fields)).finish()
        return request

    async def forget_finished(self) -> None:
        """As when very many others have finished since."""
        await self.bill()
        for folder in self.folders:
            with closing(Database(folder)) as database:
                database.forget_summed("", most=0)

    async def bill(self) -> Counts:
        """As every gateway gives it, once they have each other's books."""
        await asyncio.gather(*(each.finish(deadline_s=float("inf")) for each in self.cores))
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
        self.times = {"began_ms": next(cluster.clock_ms)}
        self.receipt, self._unsent = Receipt(Headers(), self), list[Report]()
        self.receipt.body.update(body)
        self.reply = ROUTES[PATH].reply(parsed, self.choices, model())
        self.receipt.on_parsed(parsed, self.choices, self.reply)
        self._items = list(map(self.receipt.item, self.choices))
        self._bill = self._items[0].bill
        self._bill.grant = Grant("", 0, b"", "acme")
        for each in self.choices:
            each.pass_over(Progress(parsed.resumed, (), ()))

    def tokens(self, choice: int = 0) -> list[int]:
        return list(self.choices[choice].output.tokens)

    def resume(self, tokens: int | None = None, choice: int = 0) -> dict:
        return {"token_ids": self.tokens(choice)[:tokens]}

    def named(self, tokens: int | None = None, choice: int = 0) -> dict:
        return self.resume(tokens, choice) | {"id": self.reply.id}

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
        """As a front does of an open stream, once it is accepted and then twice a second."""
        if lines := tuple(filter(None, (each.line() for each in self._items))):
            await self.settle(Report(0, (), "", self._bill.label, lines), self._bill)

    async def finish(self) -> None:
        self.generate(*[2**20] * len(self.choices))
        await self.receipt.settle()
        await self.end("complete")

    async def fail(self, reason: Reason) -> None:
        self.receipt.on_failing(error := error_for(reason))
        await self.end(error.code)

    async def end(self, outcome: str = "disconnected") -> None:
        self.receipt.outcome = outcome
        self.receipt.close(PATH)
        for each in self._unsent:
            await self.settle(each, self._bill)

    def cores_to_tell(self) -> list[int]:
        return [self.at]

    async def settle(self, report: Report, bill) -> bool:
        """This and `report` implement `Bookkeeper`."""
        lines = tuple(replace(each, detail=replace(each.detail, **self.times)) for each in report.lines)
        for at in self.cores_to_tell():
            bill.sends += 1
            await save(self.cluster.cores[at], replace(report, lines=lines, sends=bill.sends))
        return True

    def report(self, report: Report, _bill) -> None:
        self.times.setdefault("ended_ms", next(self.cluster.clock_ms))
        self._unsent.append(report)
