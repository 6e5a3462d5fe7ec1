"""Plays a script on a local cluster, writes down what it did, and notices any process that died unbidden."""

import random
import shutil
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable
from functools import partial
from typing import NamedTuple

from msgspec import Struct

from relay.testbed.cluster.local import LocalCluster
from tools.chaos.hang import hang, release
from tools.chaos.script import Action, Step, Target
from tools.chaos.targets import Targets

LETHAL: tuple[Action, ...] = ("kill", "stop", "drain", "hang")  # A hung worker may end itself.
ON_DISKS: tuple[Action, ...] = ("empty_disk", "old_disk")
DELAY_MS, LOSS_PERCENT = 300, 20
STUTTER_PAUSED_S, STUTTER_RUNNING_S = 0.3, 0.1

Undo = Callable[[], None]


class Fault(Struct, frozen=True):
    """A step that was carried out."""

    at_s: float  # Since the epoch.
    action: Action
    targets: tuple[str, ...]
    names: tuple[str, ...]
    lasts_s: float | None  # None if there was nothing to undo.

    def __str__(self) -> str:
        whom = " from ".join(
            f"{name} ({target})" for name, target in zip(self.names, self.targets, strict=True)
        )
        return f"{self.action} {whom}" + (f" for {self.lasts_s:.1f} s" if self.lasts_s else "")


class _Standing(NamedTuple):
    until_s: float
    names: tuple[str, ...]
    undo: Undo


class Injector:
    def __init__(self, cluster: LocalCluster, targets: Targets, script: Iterable[Step], seed: int) -> None:
        self.faults: list[Fault] = []
        self.crashed: list[str] = []
        self._cluster = cluster
        self._targets = targets
        self._steps = deque(script)
        self._chance = random.Random(seed)
        self._standing: list[_Standing] = []
        self._pids = self._living()
        self._may_die: set[int] = set()

    @property
    def is_done(self) -> bool:
        return not (self._steps or self._standing)

    def advance(self, began_s: float) -> list[Fault]:
        """Do what is due, of a script that began then. Returns the new faults."""
        self._count_deaths()
        for standing in [standing for standing in self._standing if standing.until_s <= time.time()]:
            self._standing.remove(standing)
            standing.undo()
        known = len(self.faults)
        while self._steps and began_s + self._steps[0].at_s <= time.time():
            self._play(self._steps.popleft())
        return self.faults[known:]

    def _play(self, step: Step) -> None:
        if step.targets[0].role == "city":
            for name in sorted(set(self._targets.nodes(step.targets[0])) - self._busy):
                self._strike(step, (name,))
        # Two members without their disks are a lost quorum that only an operator could bring back.
        elif (names := self._choose(step)) and (step.action not in ON_DISKS or self._etcd_is_safe()):
            self._strike(step, names)

    def _strike(self, step: Step, names: tuple[str, ...]) -> None:
        if step.action in LETHAL:
            self._may_die |= {pid for pid, name in self._living().items() if name in names}
        at_s = time.time()
        undo = self._apply(step.action, *names)
        if undo:
            self._standing.append(_Standing(at_s + step.lasts_s, names, undo))
        self.faults.append(
            Fault(at_s, step.action, tuple(map(str, step.targets)), names, undo and step.lasts_s)
        )

    def _choose(self, step: Step) -> tuple[str, ...] | None:
        names: list[str] = []
        for target in step.targets:
            free = sorted(set(self._targets.nodes(target)) - self._busy - set(names))
            if not free:
                return None
            names.append(self._chance.choice(free))
        return tuple(names)

    @property
    def _busy(self) -> set[str]:
        return {name for standing in self._standing for name in standing.names}

    def _etcd_is_safe(self) -> bool:
        return self._targets.etcd_is_whole() and self._busy.isdisjoint(self._targets.nodes(Target("etcd")))

    def _apply(self, action: Action, name: str, other: str | None = None) -> Undo | None:
        cluster = self._cluster
        match action:
            case "stop" | "pause":
                (cluster.stop if action == "stop" else cluster.pause)(name)
                return partial(cluster.resume, name)
            case "cut" | "mute":
                cluster.cut(name, other, one_way=action == "mute")
                return partial(cluster.heal, *filter(None, (name, other)))
            case "delay" | "lose":
                late = action == "delay"
                cluster.impair(name, delay_ms=DELAY_MS * late, loss_percent=LOSS_PERCENT * (not late))
                return partial(cluster.heal, name)
            case "stutter":
                return self._stutter(name)
            case "hang":
                pids = [pid for pid, living in self._living().items() if living == name]
                return partial(release, hang(pids[0])) if pids else None
            case "old_disk":
                return self._keep_old_disk(name)
        once = {
            "kill": cluster.kill,
            "drain": cluster.drain,
            "reset": cluster.reset,
            "empty_disk": cluster.wipe,
        }
        once[action](name)
        return None

    def _stutter(self, name: str) -> Undo:
        over = threading.Event()

        def stutter() -> None:
            while not over.wait(STUTTER_RUNNING_S):
                self._cluster.pause(name)
                over.wait(STUTTER_PAUSED_S)
                self._cluster.resume(name)

        threading.Thread(target=stutter, daemon=True).start()
        return over.set

    def _keep_old_disk(self, name: str) -> Undo:
        disk = self._cluster.folder(name).etcd
        backup = disk.with_name("etcd-backup")
        self._cluster.pause(name)
        shutil.copytree(disk, backup)
        self._cluster.resume(name)

        def restore() -> None:
            self._cluster.stop(name)
            shutil.rmtree(disk)
            backup.rename(disk)
            self._cluster.resume(name)

        return restore

    def _living(self) -> dict[int, str]:
        """Relay's own processes. An etcd member rightly ends itself when it finds its disk out of date."""
        return {node.pid: node.name for node in self._cluster.nodes() if node.pid and node.kind != "etcd"}

    def _count_deaths(self) -> None:
        before, self._pids = self._pids, self._living()
        self.crashed += [before[pid] for pid in before.keys() - self._pids.keys() - self._may_die]
