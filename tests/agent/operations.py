"""Gateways as an operator's commands meet them: real state folders, files and commands, and no nodes.

What they would say to each other arrives at once, and a pool serves as soon as the test says so.
"""

import asyncio
import json
import math
import resource
import shutil
from collections.abc import AsyncIterator, Coroutine, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import reduce
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
from safetensors.numpy import save_file

from relay.agent.admin import config
from relay.agent.admin.config import Config
from relay.agent.admin.models import Models
from relay.agent.host.state_folder import Identity, StateFolder
from relay.agent.pools.lost_specs import at_hand
from relay.agent.serve import served
from relay.agent.serve.command import ServeCommand
from relay.agent.serve.served import Served
from relay.agent.specs import model_files
from relay.agent.specs.handing_back import to_hand_back
from relay.agent.specs.model_files import ModelFiles
from relay.cluster.catalog import Catalog, Phase
from relay.cluster.joining.client import NotFoundError
from relay.cluster.joining.messages import HandedBack, Layout
from relay.cluster.joining.replica import SPEC_HEADER, Replica
from relay.cluster.plan import Member, Peer, Plan, StageSpec, View
from relay.cluster.roster import Gateway, Roster
from relay.control.changes.commands import NameModel, ServeModel
from relay.control.changes.config import SetConfig
from relay.control.changes.sight import Sight
from relay.options import ServingOptions
from relay.ring.messages import Cost
from relay.system.terminal import Notes
from tools.random_model import write_random_checkpoint

WORKERS = {
    f"w-{n}": Member(Peer(f"w-{n}", 0, "w", ""), "worker", 0, "", memory_bytes=2**33) for n in range(6)
}
NAME = "coder"


def write_template(path: Path, words: str) -> Path:
    path.write_text(words + "{% for m in messages %}{{ m.content }}{% endfor %}")
    return path


def add_unused_shard(model: Path) -> Path:
    """It has only a part of an MTP head, which no layer reads."""
    (model / "model.safetensors").rename(model / "used.safetensors")
    head, shard = "model.layers.2.eh_proj.weight", model / "unused.safetensors"
    save_file({head: np.ones((64, 64), np.float32)}, shard)
    shards = {"model.norm.weight": "used.safetensors", head: shard.name}
    (model / "model.safetensors.index.json").write_text(json.dumps({"weight_map": shards}))
    return shard


@contextmanager
def full_disks() -> Iterator[None]:
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


class Box:
    """One gateway. It stands in for its own `Gossiper`, `PoolController` and `Commands`."""

    is_level, changed_s = True, -math.inf

    def __init__(self, site: "Site", name: str) -> None:
        self.site, self.name, self.folder = site, name, StateFolder(site.path / name)
        self.folder.node_authority.mkdir(parents=True)
        (self.folder.path / "made-by-relay").touch()
        self.folder.worker.gateways = lambda: ["any:1"]
        self.answering: dict[str, Any] = {}
        self.power_on()

    def power_on(self) -> None:
        self.roster, self.files, self.is_up = self.folder.roster, ModelFiles(self.folder), True
        self.models = Models(self, self, self)
        self.config = Config(self, self.models, self.files, self)

    def back_up(self) -> Path:
        to = self.site.path / f"backup-{len(list(self.site.path.iterdir()))}"
        return shutil.copytree(self.folder.path, to, symlinks=True)

    def restore(self, backup: Path) -> None:
        shutil.rmtree(self.folder.path)
        shutil.copytree(backup, self.folder.path, symlinks=True)
        self.power_on()

    def set(self, **settings: Any) -> Coroutine[None, None, Any]:
        return self.config.change(SetConfig(settings, wait=False))

    def replace(self, model: Path, **more: Any) -> Coroutine[None, None, Any]:
        given = {name: str(value) for name, value in more.items() if value}
        return self.models.replace(ServeModel(name=NAME, model=str(model), wait=False, **given))

    def cancel(self) -> Coroutine[None, None, Any]:
        return self.models.cancel(NameModel(name=NAME))

    @property
    def replica(self) -> Replica:
        return self.files.replicas[next(iter(self.roster.catalog.current.values())).spec]

    @property
    def state(self) -> dict[str, Any]:
        """As a node that started now would find it."""
        serving, live = self.replica.serving, self.roster.catalog.settings.options
        checkpoint, template = self.replica.open(), serving.chat_template
        checkpoint.read(next(iter(checkpoint.tensors)))
        return {
            "model": checkpoint.name,
            "chat_template": template and template.read_text().partition("{")[0],
            "kv_disk_gb": serving.kv_disk_gb,
            "speculation": serving.speculation,
            "max_queue_s": live.max_queue_s,
            "stall_s": live.stall_s,
        }

    def merge(self, change: Roster) -> None:
        self.roster = self.roster.merge(change)
        self.folder.save_roster(self.roster)

    def record(self, change: Roster) -> None:
        self.folder.save_roster(self.roster.merge(change))
        self.merge(change)

    async def spread(self) -> None:
        self.site.gossip()

    async def confirm(self, change: Roster) -> None:
        self.roster = self.roster.merge(change)
        self.site.gossip()

    @asynccontextmanager
    async def exclusively(self) -> AsyncIterator[None]:
        async with self.site.lock:
            yield

    def step_of(self, _: str) -> None:
        pass

    async def view(self, pool: str) -> View:
        if pool != self.roster.catalog.pool_of("w-0"):
            return View({}, {})
        return View(WORKERS, {0: Plan(0, 1, 1, (StageSpec(WORKERS["w-0"].peer, 0, 0, Cost(0, 0)),), 1)})

    async def look(self) -> Sight:
        views = {id: await self.view(id) for id in self.roster.catalog.live}
        return Sight(self.roster.catalog, WORKERS.keys(), views, {}, {}, {})


class Site:
    """The first gateway is that of `relay serve`."""

    def __init__(self, path: Path, gateways: int) -> None:
        self.path, self.lock = path, asyncio.Lock()
        self.boxes = [Box(self, f"g-{number}") for number in range(gateways)]
        self.first, self.last = self.boxes[0], self.boxes[-1]
        self.flags: dict[str, Any] = {"model": self.model("a"), "served_model_name": NAME}
        self.said = ""
        self.on_workers: dict[str, HandedBack] = {}  # By spec.

    def model(self, name: str) -> Path:
        path = self.path / f"model-{name}" / name
        return path if path.exists() else write_random_checkpoint(path, layers=2, seed=ord(name))

    @property
    def up(self) -> list[Box]:
        return [box for box in self.boxes if box.is_up]

    @property
    def state(self) -> dict[str, Any]:
        first, *others = (box.state for box in self.up)
        assert all(each == first for each in others)
        return first

    def serve(self, **changed: Any) -> dict[str, Any]:
        if not self.start(**changed):
            self.settle()
            assert self.start()
        return self.settle()

    def start(self, *, is_cut_off: bool = False, **changed: Any) -> bool:
        """False if it awaits another change, or a spec."""
        self.flags |= changed
        first, options, terminal = self.first, dict(self.flags), Notes()
        model, layout = str(options.pop("model")), Layout(options.pop("stages", 1), None, (), 8000, ())
        first.power_on()
        served = Served(
            ServeCommand(model, ServingOptions(**options), layout), first.folder, first.files, terminal
        )
        if not first.folder.identity:
            served.found()
            first.folder.save_identity(Identity(first.name, b"", is_gateway=True))
            gateways = {box.name: Gateway(1, box.name, "") for box in self.boxes}
            first.merge(first.folder.roster.merge(Roster(dict.fromkeys([*WORKERS, *gateways], ""), gateways)))
            self.encrypted = first.roster
        if not is_cut_off:
            self.gossip()
            asyncio.run(self._hand_back())
        is_done = asyncio.run(self._until_asked(served))
        self.said = "\n".join(terminal.lines)
        self.gossip()
        return is_done

    async def _hand_back(self) -> None:
        folder, catalog = self.first.folder, self.encrypted.catalog
        for id, handed in self.on_workers.items():
            is_lost = not (any(box.folder.replica_of(id) for box in self.up) or at_hand(folder, id, catalog))
            if is_lost and (made := at_hand(folder, id, catalog, handed)):
                await self.first.files.announce(made)

    async def _until_asked(self, served: Served) -> bool:
        running, asked = map(
            asyncio.create_task, (served.run(self.first, lambda: False), served.has_asked.wait())
        )
        await asyncio.wait([running, asked], return_when=asyncio.FIRST_COMPLETED)
        return running.done() and running.result() is None

    def gossip(self, change: Catalog = Catalog()) -> None:  # noqa: B008
        """The workers take part, with their encrypted copy."""
        self.encrypted = reduce(Roster.merge, (box.roster for box in self.up), self.encrypted).merge(
            Roster(catalog=change)
        )
        for box in self.up:
            with suppress(OSError):
                box.merge(self.encrypted)

    def begin(self, *commands: Coroutine[None, None, Any]) -> list[Any]:
        """All at once. Returns each one's answer, or its error. Of two changes, the later goes on."""

        async def run() -> list[Any]:
            self.lock = asyncio.Lock()
            return await asyncio.gather(*commands, return_exceptions=True)

        answers = asyncio.run(run())
        self.gossip(
            self.encrypted.catalog.advance(list(self.encrypted.catalog.starting)[:-1], Phase.CANCELLED)
        )
        return answers

    def do(self, command: Coroutine[None, None, Any]) -> dict[str, Any]:
        if isinstance(answer := self.begin(command)[0], Exception):
            raise answer
        return self.settle()

    def settle(self) -> dict[str, Any]:
        self.gossip()
        asyncio.run(self._fetch())
        self.gossip(self.encrypted.catalog.advance(self.encrypted.catalog.starting, Phase.OPEN))
        for id, pool in self.encrypted.catalog.retiring.items():
            end = Phase.ABANDONED if pool.phase is Phase.CANCELLED else Phase.CLOSED
            self.gossip(self.encrypted.catalog.advance([id], end))
        for box in self.up:
            box.files.unannounced.clear()
            box.files.keep_only({pool.spec for pool in self.encrypted.catalog.live.values()})
            box.files.look_after_links()
        with suppress(OSError):
            self.on_workers = {id: to_hand_back(each) for id, each in self.up[0].files.replicas.items()}
        return self.state

    async def _fetch(self) -> None:
        for id in {pool.spec for pool in self.encrypted.catalog.wanted.values()}:
            for box in sorted(self.up, key=lambda box: not box.folder.replica_of(id)):
                held = next(filter(None, (each.folder.replica_of(id) for each in (box, *self.up))), None)
                is_lost = id not in box.files.replicas and (not held or len(self.boxes) == 1)
                if is_lost and (made := at_hand(box.folder, id, self.encrypted.catalog)) != held:
                    await box.files.announce(made)
                elif id not in box.files.replicas:
                    await box.files.adopt(held.spec, Notes())

    def send(self, _: str, route: str, headers: dict[str, str]) -> bytes:
        """As whichever control server has the file."""
        first, last = map(int, headers["Range"].removeprefix("bytes=").split("-"))
        for replica in filter(None, (box.files.replicas.get(headers[SPEC_HEADER]) for box in self.up)):
            with suppress(FileNotFoundError):
                return replica.path(route.removeprefix("files/")).read_bytes()[first : last + 1]
        raise NotFoundError(route)


def open_site(path: Path, gateways: int, monkeypatch: pytest.MonkeyPatch) -> Site:
    site = Site(path, gateways)
    monkeypatch.setattr(
        model_files, "ControlServers", lambda _: SimpleNamespace(send=site.send, close=lambda: None)
    )
    monkeypatch.setattr(config, "TAKING_UP_S", 0)  # There are no nodes to wait for.
    monkeypatch.setattr(served, "HANDING_BACK_S", 0)
    return site


@pytest.fixture(params=[1, 3], ids=["one gateway", "three"])
def site(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Site:
    return open_site(tmp_path, request.param, monkeypatch)
