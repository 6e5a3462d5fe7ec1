"""Each fault, written once for any cluster, with the longest gap that it may leave in a stream."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol

from relay.testbed.profile import CITIES

FAULT_S = 8.0
LIMP_S = 12.0


class Rig(Protocol):
    """A cluster under load."""

    def wait(self, duration_s: float) -> None: ...
    def stages(self) -> dict[tuple[int, int], tuple[str, str, int]]:
        """By ring and stage: the worker's name, its city and which life of it this is."""

    def workers(self) -> list[str]: ...
    def is_whole(self) -> bool: ...
    def stop(self, name: str) -> None: ...
    def drain(self, name: str) -> None:
        """Returns once it has left."""

    def pause(self, name: str) -> None: ...
    def hang(self, name: str) -> None: ...
    def cut(self, name: str, *, outward: bool, inward: bool) -> None: ...
    def impair(self, name: str, *, delay_ms: float = 0, loss_percent: float = 0) -> None: ...
    def resume(self, name: str) -> None:
        """Undo any of those."""

    def set_loss(self, source: str | None, target: str | None, percent: float) -> None:
        """From one city to another. None is every city."""

    def set_etcd(self, *, up: bool) -> None: ...


class Drill(NamedTuple):
    play: Callable[[Rig], object]  # What it returns is printed.
    limit_s: float | None
    may_replace: bool = True
    needs_packets: bool = False
    spares_limit_s: float | None = None  # In place of `limit_s`, for a ring with spares and no twin.


def wait_until(rig: Rig, condition: Callable[[], bool], limit_s: float = 120) -> float:
    """Returns how long it took, roughly."""
    for tenths in range(round(10 * limit_s)):
        if condition():
            return tenths / 10
        rig.wait(0.1)
    raise TimeoutError(f"still waiting after {limit_s:g} s")


def _lose_stage(fault: Callable[[Rig, str], None], stage: int, rig: Rig) -> None:
    name = rig.stages()[0, stage][0]
    fault(rig, name)
    rig.wait(FAULT_S)
    rig.resume(name)


def _with_loss(play: Callable[[Rig], object], rig: Rig) -> None:
    rig.set_loss(None, None, 1)
    rig.wait(3)
    play(rig)
    rig.set_loss(None, None, 0)


def _without_etcd(play: Callable[[Rig], object], rig: Rig) -> None:
    rig.set_etcd(up=False)
    rig.wait(1)
    play(rig)
    rig.set_etcd(up=True)


def _restart_all(rig: Rig, *, gently: bool) -> None:
    for name in rig.workers():
        (rig.drain if gently else rig.stop)(name)
        rig.resume(name)
        wait_until(rig, rig.is_whole)
        rig.wait(1 if gently else FAULT_S)


def _flap(here: str, there: str, rig: Rig) -> None:
    for _ in range(6):
        for percent, duration_s in ((100, 1), (0, 3)):
            rig.set_loss(here, there, percent)
            rig.set_loss(there, here, percent)
            rig.wait(duration_s)


def _outage(duration_s: float, rig: Rig) -> None:
    rig.set_loss(None, None, 100)
    rig.wait(duration_s)
    rig.set_loss(None, None, 0)
    rig.wait(12)


def _lose_city(city: str, rig: Rig) -> str:
    homes = {spec: home for spec, (_, home, _) in rig.stages().items()}
    for percent in (100, 0):
        rig.set_loss(city, None, percent)
        rig.set_loss(None, city, percent)
        rig.wait(25 if percent else 0)
    took_s = wait_until(rig, lambda: {spec: at for spec, (_, at, _) in rig.stages().items()} == homes)
    return f"home {took_s:.0f} s after the city's return"


def _stutter(period_s: float, stage: int, rig: Rig) -> None:
    name = rig.stages()[0, stage][0]
    for _ in range(round(LIMP_S / period_s)):
        rig.pause(name)
        rig.wait(0.75 * period_s)
        rig.resume(name)
        rig.wait(0.25 * period_s)


def _impair(stage: int, rig: Rig, **conditions: float) -> None:
    name = rig.stages()[0, stage][0]
    rig.impair(name, **conditions)
    rig.wait(LIMP_S)
    rig.resume(name)


_STAGE_FAULTS: dict[str, Callable[[Rig, str], None]] = {
    "kill": lambda rig, name: rig.stop(name),
    "pause": lambda rig, name: rig.pause(name),
    "hang": lambda rig, name: rig.hang(name),
    "cut": lambda rig, name: rig.cut(name, outward=True, inward=True),
    "mute": lambda rig, name: rig.cut(name, outward=True, inward=False),
    "deafen": lambda rig, name: rig.cut(name, outward=False, inward=True),
}


def all_drills() -> dict[str, Drill]:
    drills = {"none": Drill(lambda rig: rig.wait(LIMP_S), 1.0, may_replace=False)}
    drills["calm"] = Drill(lambda rig: rig.wait(240), 1.0, may_replace=False)
    for stage, city in enumerate(CITIES):
        for kind, fault in _STAGE_FAULTS.items():
            play = partial(_lose_stage, fault, stage)
            drills[f"{kind}:{stage}"] = Drill(play, 1.0, spares_limit_s=13 if kind == "hang" else 2.5)
            if kind in ("kill", "pause", "hang"):  # Only the emulator cuts one node: use `--profile lossy`.
                drills[f"lossy-{kind}:{stage}"] = Drill(partial(_with_loss, play), 1.2, needs_packets=True)
            drills[f"no-etcd-{kind}:{stage}"] = Drill(partial(_without_etcd, play), 1.2)
        flap = partial(_flap, city, CITIES[(stage + 1) % len(CITIES)])
        drills[f"flap:{stage}"] = Drill(flap, 2.5, may_replace=False, needs_packets=True)
        if stage:  # The first city has the clients.
            drills[f"city:{stage}"] = Drill(partial(_lose_city, city), 15.0, needs_packets=True)
        for period_s in (0.1, 0.4, 2):
            drills[f"stutter-{period_s}:{stage}"] = Drill(partial(_stutter, period_s, stage), None)
        drills[f"delay:{stage}"] = Drill(partial(_impair, stage, delay_ms=300), None)
        drills[f"loss:{stage}"] = Drill(partial(_impair, stage, loss_percent=20), None)
    for outage_s in (1, 2, 3, 5, 8):
        outage = partial(_outage, outage_s)
        drills[f"outage:{outage_s}"] = Drill(outage, outage_s + 1.5, may_replace=False, needs_packets=True)
    drills["restart:drain"] = Drill(partial(_restart_all, gently=True), 1.0, spares_limit_s=1.5)
    drills["restart:kill"] = Drill(partial(_restart_all, gently=False), 1.0, spares_limit_s=2.5)
    return drills
