"""Which faults to apply, and when. A script names roles; who has one is asked when its time comes."""

import random
from collections.abc import Iterator
from typing import Literal, NamedTuple

Action = Literal[
    "kill",  # It is started again at once.
    "stop",  # Killed, and kept down.
    "drain",
    "pause",
    "stutter",  # Paused for three quarters of the time.
    "hang",  # A worker's computing stops, and its heartbeats go on.
    "delay",  # The datagrams that a node sends come late...
    "lose",  # ...or a fifth of them never come.
    "cut",  # One node from all, or two from each other.
    "mute",  # A cut one way: what the first node sends, to all or to the second.
    "reset",
    "empty_disk",  # An etcd member restarts with nothing.
    "old_disk",  # An etcd member restarts with the disk it had when the fault began.
]
Role = Literal["stage", "standby", "spare", "gateway", "planner", "etcd", "etcd_leader", "city"]

BLIP_S = 0.3
MAX_FAULT_S = 10.0
BURST_SHARE = 0.25  # Of faults, those that follow the last one before it can have been repaired.
MAX_BURST_GAP_S = 3.0


class Target(NamedTuple):
    """Any node with this role that is not already under a fault. A city is all its workers."""

    role: Role
    stage: int | None = None

    def __str__(self) -> str:
        return self.role if self.stage is None else f"{self.role} {self.stage}"


class Step(NamedTuple):
    at_s: float  # From the start of the script.
    action: Action
    targets: tuple[Target, ...]
    lasts_s: float = 0.0  # Before it is undone, for an action that can be.


_ON_NODES: tuple[Action, ...] = ("kill", "kill", "stop", "drain", "pause", "cut", "mute", "reset")
_LIMPS: tuple[Action, ...] = ("stutter", "hang", "delay", "lose")
_ON_CITIES: tuple[Action, ...] = ("stop", "cut")
_ON_ETCD: tuple[Action, ...] = ("kill", "stop", "pause", "cut", "empty_disk", "old_disk")
_ON_LINKS: tuple[Action, ...] = ("cut", "mute")


def random_script(seed: int, duration_s: float, gap_s: float, stages: int, standby: bool) -> Iterator[Step]:
    chance = random.Random(seed)
    at_s = gap_s
    while at_s < duration_s:
        action, targets = _random_fault(chance, stages, standby)
        lasts_s = BLIP_S if chance.random() < 0.2 else chance.uniform(1, MAX_FAULT_S)
        yield Step(at_s, action, targets, lasts_s)
        bursts = chance.random() < BURST_SHARE
        at_s += chance.uniform(0, MAX_BURST_GAP_S) if bursts else gap_s * chance.uniform(0.5, 1.5)


def _random_fault(chance: random.Random, stages: int, standby: bool) -> tuple[Action, tuple[Target, ...]]:
    index = chance.randrange(stages)
    stage, following = Target("stage", index), Target("stage", (index + 1) % stages)
    gateway = Target(chance.choice(("gateway", "planner")))
    etcd = Target(chance.choice(("etcd", "etcd_leader")))
    link = chance.choice([(stage, following), (gateway, Target("stage", 0)), (gateway, etcd), (stage, etcd)])
    weights: dict[tuple[tuple[Action, ...], tuple[Target, ...]], int] = {
        (_ON_NODES, (stage,)): 8,
        (_ON_NODES, (Target("standby", index),)): 3 * standby,
        (_LIMPS, (stage,)): 5,
        (_LIMPS, (Target("standby", index),)): 2 * standby,
        (_ON_CITIES, (Target("city", index),)): 1,
        (_ON_NODES, (Target("spare"),)): 1,
        (_ON_NODES, (gateway,)): 3,
        (_ON_ETCD, (etcd,)): 4,
        (_ON_LINKS, link): 2,
        (_ON_LINKS, link[::-1]): 2,
    }
    ((actions, targets),) = chance.choices(list(weights), list(weights.values()))
    return chance.choice(actions), targets
