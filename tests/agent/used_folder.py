"""State folders that Relay 0.6 and 0.7 have used. `test_used_folder.py` says how they were made."""

import json
import shutil
from pathlib import Path

from relay.agent.host.state_folder import StateFolder
from relay.cluster.checked_files import CHECKSUM
from relay.system.disk import BARRIER

OLD = Path(__file__).with_name("old_folders") / "0.6"
USED = OLD, OLD.with_name("0.7")


def copied(place: Path, used: Path = OLD) -> StateFolder:
    folder = StateFolder(shutil.copytree(used / "first", place / "first"))
    if not (barrier := folder.path / BARRIER).exists():
        barrier.mkdir()  # That of 0.7 is an empty folder, which git does not keep.
    for file in folder.path.rglob("*.json"):
        file.write_text(file.read_text().replace("PLACE", str(place)))
    fields = json.loads(folder.roster_file.read_text())
    del fields[CHECKSUM]  # It covered the models' places.
    folder.roster_file.write_text(json.dumps(fields))
    return folder
