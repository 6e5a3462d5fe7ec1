"""An edit of the API keys on one gateway's machine reaches the rest, so a key is removed from all at once."""

import asyncio
import time
from pathlib import Path

from relay.agent.folder import Folder
from relay.agent.gossip import Gossiper
from relay.control.joining.roster import KeysFile, Roster, next_stamp
from relay.disk import Watched

SETTLE_S = 0.5


async def share_keys(path: Path, folder: Folder, gossiper: Gossiper) -> None:
    """For ever. The gossiper writes others' edits to the folder's own file, which `path` may be."""
    keys, shared = Watched(path, str), gossiper.roster.api_keys.text
    while True:
        seen = keys()
        await asyncio.sleep(SETTLE_S)
        if keys() == seen != shared:  # Twice the same, so not an edit that is half written.
            shared, last = seen, gossiper.roster.api_keys
            if seen != last.text:
                change = Roster(api_keys=KeysFile(next_stamp(last.stamp, time.time()), seen))
                # Writing it back to where it came from could undo the operator's next edit.
                gossiper.merge(change, keys_are_on_disk=path == folder.api_keys)
