"""Relay 0.6 and earlier served a folder with a LoRA adapter as its base model, and stored only the base.

Nothing that was stored tells which of the two was meant. So the upgrade waits until the operator has said.
"""

from pathlib import Path

from relay.cluster.checked_files import read_checked
from relay.cluster.joining.replica import Replica
from relay.cluster.roster import Roster
from relay.errors import UserError
from relay.migrations.names import LAST_SPEC
from relay.migrations.roster import ROSTER_FILE
from relay.model.adapters import adapter_files


def refuse_ignored_adapters(folder: Path) -> None:
    """Raises UserError."""
    for replica in _served(folder):
        model = replica.original(replica.spec.model)
        if found := adapter_files(each.name for each in model.glob("*")):
            raise UserError(
                f"{model} has a LoRA adapter ({', '.join(found)}), but an earlier Relay served it without. "
                "Move those files out, and start again. To serve it with the adapter, then merge that with "
                "PEFT's merge_and_unload(), and give the folder that you save to `relay model replace`"
            )


def _served(folder: Path) -> list[Replica]:
    catalog = (read_checked(folder / ROSTER_FILE, Roster) or Roster()).catalog
    records = [folder / "specs" / f"{pool.spec}.json" for pool in catalog.live.values()]
    if not catalog.pools:  # Relay 0.3 and 0.4 had one model.
        records = [folder / LAST_SPEC]
    return [replica for replica in map(Replica.found_at, records) if replica]
