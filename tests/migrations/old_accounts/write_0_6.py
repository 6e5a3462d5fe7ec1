"""Writes what `0.6.tar.xz` holds. It runs only on Relay 0.6, from the root of a checkout of 1dd3a480:

    PYTHONPATH=src:. python write_0_6.py FOLDER SEED

Three gateways serve five days of requests, and copy each other's books only now and then. Their folders are
saved at several times, each with a spare copy. `totals.json` has 0.6's totals by day, for some of those
that are merged in turn, from their SQLite files and from their spares. Around a closed day, 0.6's totals
depended on that order and that source.
"""

import asyncio
import itertools
import json
import shutil
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from random import Random

import msgspec
from tests.gateway.old_pages import plain_pages

from relay.gateway.accounts.database import FILE, Database
from relay.gateway.accounts.spare import SPARE_FILE, Spare
from relay.gateway.accounts.totals import day_of
from relay.placement.record import Reason
from tests.gateway.billing import Gateways, copy_some, gateways

DAY_S = 86_400


async def serve_one(cluster: Gateways, random: Random) -> None:
    body = {"prompt": [300 + random.randrange(6)] * 10, "stream": random.random() < 0.75}
    request = await cluster.ask(random.randrange(3), n=random.choice([1, 1, 2]), **body)
    for _ in range(3):
        await request.generate(random.randint(5, 25), random.randint(0, 25)).tell()
        if random.random() < 0.25:  # It is carried.
            request.at = random.randrange(3)
        match random.choice(["finish", "finish", "hang up", "fail", "lose its front"]):
            case "finish":
                await request.finish()
            case "hang up":
                await request.end()
            case "fail":
                await request.fail(Reason.SHUTDOWN)
                await cluster.answer(random.randrange(3), n=len(request.choices), **body)
        if random.random() < 0.5:
            return
        resume = random.choice([request.resume, request.named])(random.randint(1, 30))
        request = await cluster.ask(random.randrange(3), resume=resume, **body)


def exchange(cluster: Gateways, random: Random) -> None:
    source, target = map(Database, random.sample(cluster.folders, 2))
    with closing(source), closing(target):
        if random.random() < 0.3:  # Through a gateway of 0.5.
            target.merge(plain_pages(source))
        else:
            copy_some(source, target)


async def write(live: Path, saved: Path, random: Random) -> None:
    async with gateways(live, 3) as cluster:
        spares = list(map(Spare, cluster.folders))
        for day in range(5):
            time.time = lambda day=day: 1_800_000_000 + day * DAY_S
            for _ in range(3):
                for _ in range(5):
                    await serve_one(cluster, random)
                await asyncio.gather(*(each.finish(float("inf")) for each in cluster.cores))
                exchange(cluster, random)
                for folder, spare in zip(cluster.folders, spares, strict=True):
                    with closing(Database(folder)) as database:
                        spare.follow(database)
            await cluster.crash(random.randrange(3))
            for at in range(3) if day in (1, 4) else ():
                save(cluster.folders[at], saved / f"day-{day}-gateway-{at}")
            if day == 2:
                await cluster.bill()
                with closing(Database(cluster.folders[0])) as database:
                    database.close_days(day_of(time.time(), -2))
                    database.forget_summed("", most=5)


def save(folder: Path, copy: Path) -> None:
    shutil.copytree(folder, copy)
    Database(copy).close()  # That moves its log into the file.


def totals_of(folders: tuple[Path, ...], file: str) -> list:
    with tempfile.TemporaryDirectory() as name, closing(Database(Path(name))) as merged:
        for folder in folders:
            with closing(Database(folder if file == FILE else Path(name) / folder.name)) as database:
                database.merge(() if file == FILE else Spare(folder).pages())
                while copy_some(database, merged):
                    pass
        return msgspec.to_builtins(merged.usage(by_day=True))


def main(saved: Path, seed: int) -> None:
    with tempfile.TemporaryDirectory() as live:
        asyncio.run(write(Path(live), saved, Random(seed)))
    folders = sorted(saved.iterdir())
    orders = [
        *itertools.permutations(folders, 1),
        *itertools.permutations(folders, 2),
        folders,
        folders[::-1],
    ]
    totals = {
        file: {" ".join(folder.name for folder in each): totals_of(each, file) for each in orders}
        for file in (FILE, SPARE_FILE)
    }
    (saved / "totals.json").write_text(json.dumps(totals))


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
