"""Scripted faults, each landing on a full ring. `NAME:K` aims one at stage K."""

from typing import NamedTuple

from relay.errors import UserError
from relay.options import ServingOptions
from relay.testbed.traffic.record import End
from tools.chaos.script import BLIP_S, Action, Step, Target
from tools.chaos.stalls import TWIN_GAP_S

FAULT_S = 10.0
SECOND_FAULT_AFTER_S = 3.0  # The replacement is in its stage by then, and still reading prompts.
SHORT_STALL_S = 5.0


class Drill(NamedTuple):
    steps: list[Step]
    started_share: float = 1.0  # The script begins once this share of the requests have had a token.
    # Clients resume only if the drill must end their streams, and it fails unless it did so in these ways.
    provokes: tuple[End, ...] = ()
    stall_s: float = ServingOptions.stall_s  # The gateways' deadline: shorter if the drill must outlast it.
    loses_a_coordinator: bool = False  # Then it fails unless a front carried some stream on.
    timed: bool = True  # Whether streams are promised to resume in time.
    twin_gap_s: float = TWIN_GAP_S  # The longest that it may leave, if the ring has a twin.


def drills(index: int, stages: int) -> dict[str, Drill]:
    stage, following = Target("stage", index), Target("stage", (index + 1) % stages)
    leader, planner = Target("etcd_leader"), Target("planner")

    def step(action: Action, *targets: Target, at_s: float = 0.0, lasts_s: float = FAULT_S) -> Step:
        return Step(at_s, action, targets, lasts_s)

    kill = step("kill", stage)
    no_workers = [
        step("stop", target, lasts_s=3 * SHORT_STALL_S) for target in [Target("spare")] * stages + [stage]
    ]
    no_quorum = [step("stop", target, lasts_s=3 * FAULT_S) for target in (leader, Target("etcd"))]
    return {
        "kill": Drill([kill]),
        "pause": Drill([step("pause", stage)]),
        "hang": Drill([step("hang", stage)]),
        "cut": Drill([step("cut", stage)]),
        "cut-link": Drill([step("cut", stage, following)]),
        "one-way": Drill([step("mute", stage, following)]),
        "mute": Drill([step("mute", stage)]),
        "blip": Drill([step("cut", stage, lasts_s=BLIP_S)]),
        "reset": Drill([step("reset", stage)]),
        "drain": Drill([step("drain", stage)]),
        "second-fault": Drill([kill, step("kill", following, at_s=SECOND_FAULT_AFTER_S)]),
        "kill-twice": Drill([kill, step("kill", stage, at_s=SECOND_FAULT_AFTER_S)]),
        "etcd-leader": Drill([step("stop", leader), kill], twin_gap_s=1.2),
        "etcd-quorum": Drill(no_quorum, started_share=0.3),
        "no-spare": Drill(no_workers, provokes=("error", "refused"), stall_s=SHORT_STALL_S, timed=False),
        "planner": Drill([step("stop", planner), kill], loses_a_coordinator=True, twin_gap_s=2.5),
        "drain-gateway": Drill([step("drain", planner)]),
    }


def find_drill(spec: str, stages: int) -> Drill:
    name, _, index = spec.partition(":")
    if index not in ("", *map(str, range(stages))):
        raise UserError(f"--drill {spec}: the stages are 0 to {stages - 1}")
    known = drills(int(index or 0), stages)
    if name not in known:
        raise UserError(f"there is no drill {name!r}; the drills are {', '.join(known)}")
    return known[name]
