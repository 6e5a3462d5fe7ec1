"""The state folder that Relay 0.6 has used. `test_used_folder.py` says how it was made."""

import json
import shutil
from pathlib import Path

from relay.agent.host.state_folder import StateFolder
from relay.cluster.checked_files import CHECKSUM

OLD = Path(__file__).with_name("old_folders") / "0.6"


def copied(place: Path) -> StateFolder:
    folder = StateFolder(shutil.copytree(OLD / "first", place / "first"))
    for file in folder.path.rglob("*.json"):
        file.write_text(file.read_text().replace("PLACE", str(place)))
    fields = json.loads(folder.roster_file.read_text())
    del fields[CHECKSUM]  # It covered the models' places.
    folder.roster_file.write_text(json.dumps(fields))
    return folder
