"""The drills on real processes, with HTTP clients. On real packets, as root, if a drill needs them."""

import time

from experiments.twins.drills import wait_until
from relay.testbed.cluster.local import LocalCluster
from relay.testbed.wan.network import Wan
from tools.chaos.hang import hang, release


class RealRig:
    """Implements `Rig`."""

    def __init__(self, cluster: LocalCluster, wan: Wan | None) -> None:
        self._cluster, self._wan = cluster, wan
        self._frozen: dict[str, int] = {}
        self._cut_off: set[str] = set()

    @property
    def now_s(self) -> float:
        return time.time()

    def wait(self, duration_s: float) -> None:
        time.sleep(duration_s)

    def stages(self) -> dict[tuple[int, int], tuple[str, str, int]]:
        nodes = (node for node in self._cluster.status() if node["ring"] is not None)
        return {(node["ring"], node["stage"]): (node["name"], node["site"], node["pid"]) for node in nodes}

    def workers(self) -> list[str]:
        return [node.name for node in self._cluster.nodes() if node.kind == "worker"]

    def is_whole(self) -> bool:
        return self._cluster.is_whole()

    def stop(self, name: str) -> None:
        self._cluster.stop(name)

    def drain(self, name: str) -> None:
        before = self._pid(name)
        self._cluster.drain(name)
        wait_until(self, lambda: self._pid(name) != before)

    def _pid(self, name: str) -> int | None:
        return next(node.pid for node in self._cluster.nodes() if node.name == name)

    def pause(self, name: str) -> None:
        self._cluster.pause(name)

    def hang(self, name: str) -> None:
        self._frozen[name] = hang(self._pid(name))

    def cut(self, name: str, *, outward: bool, inward: bool) -> None:
        self._cut_off.add(name)
        if outward:
            self._cluster.cut(name, one_way=not inward)
            return
        for node in self._cluster.nodes():
            if node.name != name and node.kind != "emulator":
                self._cluster.cut(node.name, name, one_way=True)

    def impair(self, name: str, *, delay_ms: float = 0, loss_percent: float = 0) -> None:
        self._cut_off.add(name)
        self._cluster.impair(name, delay_ms=delay_ms, loss_percent=loss_percent)

    def resume(self, name: str) -> None:
        if name in self._frozen:
            release(self._frozen.pop(name))
        if name in self._cut_off:
            self._cut_off.remove(name)
            self._cluster.heal(name)
        self._cluster.resume(name)

    def set_loss(self, source: str | None, target: str | None, percent: float) -> None:
        assert self._wan
        self._wan.set(source, target, loss_percent=percent)

    def set_etcd(self, *, up: bool) -> None:
        members = [node.name for node in self._cluster.nodes() if node.kind == "etcd"]
        (self._cluster.resume if up else self._cluster.pause)(*members)
