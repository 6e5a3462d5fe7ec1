"""What losing a stage would cost, or has cost, by what the stages last said of their pages' copies."""

from collections.abc import Mapping

from relay.backend.interface import PAGE_SLOTS
from relay.cluster.plan import Plan, StageSpec
from relay.ring.messages import Load, RingStatus
from relay.speculation.row_weight import NEAR_SLOTS
from relay.store.copies import Backup

FILLED_SHARE = 0.75  # Streams that have only just opened are not yet vouched for, so it is never quite all.
MAX_ANCESTORS = 4  # A stream that has sat out more generations than this is charged in full.


def is_filled(backup: Backup) -> bool:
    """Whether the stage's partner could take its streams over with next to nothing to compute."""
    return backup.is_synced and backup.copied >= FILLED_SHARE * backup.pages


def recompute_s(load: Load, *, with_its_city: bool = False) -> float:
    """How long its replacement would compute, if the stage were lost now. Its partner is in its city."""
    backup = load.backup
    rows = PAGE_SLOTS * max(backup.pages - (0 if with_its_city else backup.copied), 0)
    # A busy machine's delays lengthen short steps most, and the fit then takes rows to be cheap.
    row_s = max(load.cost.row_s, backup.row_s)
    return rows * (row_s + max(backup.mean_slot - NEAR_SLOTS, 0) * load.cost.far_slot_s)


def inherited(plan: Plan, before: Plan, last: RingStatus, earlier: Mapping[int, float]) -> dict[int, float]:
    """By generation, the share of its streams' pages that every stage of `plan` has.

    `last` is the last word of the generation `before`, and `earlier` is what that inherited itself.
    """
    if not len(plan.stages) == len(before.stages) == len(last.loads):
        return {}
    share = min(map(_held_share, plan.stages, before.stages, (load.backup for load in last.loads)))
    shares = {generation: share * each for generation, each in earlier.items()} | {before.generation: share}
    return dict(sorted(shares.items())[-MAX_ANCESTORS:])


def _held_share(new: StageSpec, old: StageSpec, backup: Backup) -> float:
    if new.layers != old.layers:
        return 0
    if new.worker == old.worker:
        return 1
    if new.worker.incarnation == backup.partner:
        return min(backup.copied / backup.pages, 1) if backup.pages else 1
    is_its_machine = new.worker.name == old.worker.name
    return min(backup.stored / backup.pages, 1) if is_its_machine and backup.pages else 0
