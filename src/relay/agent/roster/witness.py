"""A worker's machine keeps an encrypted copy of the roster and the keys, and shows it to the gateways.

So gateways on old disks learn what they have forgotten, even if all of them have. A part of it is only ever
replaced by that of a gateway which has merged it, so it never goes back.

While the latest update says that a gateway has just this copy, it calls only those which that one does not
hear. With no update, it calls each in turn.
"""

import asyncio
import itertools
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from relay.agent.host.state_folder import StateFolder
from relay.agent.roster import gossip
from relay.agent.specs.handing_back import to_hand_back
from relay.cluster.catching_up import LONG_PATIENCE_ROUNDS, PATIENCE_ROUNDS
from relay.cluster.joining.client import ControlServers, NoAnswerError
from relay.cluster.joining.encryption import after_answer, digest_of_parts, to_show
from relay.cluster.joining.messages import POLL_HELD_S, ROSTER, ClusterUpdate, Encrypted, Testimony
from relay.cluster.keys.keyring import MAX_ROUND_TRIPS, SHARD_GLOB
from relay.system.disk import write_whole

EVERY_S = 0.5
TIMEOUT_S = 2.0
UPDATE_LASTS_S = POLL_HELD_S + 2 * EVERY_S
CALLS_PER_S = 50  # At one gateway, from all the workers, which pause in proportion to their number.
MAX_PAUSE_S = 30.0
ROSTER_BYTES_A_WORKER = 50  # At least. It gives their number until a gateway does.

# A restarted gateway hears our poll while it is still listening, and then waits for our call.
assert POLL_HELD_S + 2 * EVERY_S < PATIENCE_ROUNDS * gossip.EVERY_S
assert UPDATE_LASTS_S + MAX_PAUSE_S + TIMEOUT_S < LONG_PATIENCE_ROUNDS * gossip.EVERY_S


class Witness:
    def __init__(self, folder: StateFolder) -> None:
        self._folder, self._credentials = folder, folder.worker
        self._held = encrypted_parts(folder)
        self._whole = self._digest()
        self._saved, self._replacing = dict(self._held), threading.Lock()
        self._source, self._update, self._update_s = "", ClusterUpdate([], [], None), -math.inf

    def on_update(self, source: str, update: ClusterUpdate) -> None:
        self._source, self._update, self._update_s = source, update, time.monotonic()

    def on_no_update(self) -> None:
        self._update_s = -math.inf

    def _to_call(self) -> list[str]:
        if time.monotonic() - self._update_s > UPDATE_LASTS_S:
            return self._credentials.gateways()
        return [*([] if self._update.encrypted == self._whole else [self._source]), *self._update.silent]

    def pause_s(self) -> float:
        roster_bytes = len(self._held.get(ROSTER, Encrypted()).content)
        workers = self._update.workers or roster_bytes / ROSTER_BYTES_A_WORKER
        return min(max(EVERY_S, workers / CALLS_PER_S * random.uniform(0.5, 1.5)), MAX_PAUSE_S)

    async def run(self) -> None:
        """For ever, or until the cluster refuses this machine. A dead gateway holds up none of the rest."""
        calls: dict[str, asyncio.Task[None]] = {}
        with closing(ControlServers(self._credentials, TIMEOUT_S)) as control_servers:
            async with asyncio.TaskGroup() as group:
                for turn in itertools.count():
                    if idle := [each for each in self._to_call() if each not in calls or calls[each].done()]:
                        address = idle[turn % len(idle)]
                        telling = asyncio.to_thread(self._tell, control_servers, address)
                        calls[address] = group.create_task(telling)
                    # The pause is each gateway's, or dead ones could keep a restarted one waiting too long.
                    await asyncio.sleep(max(EVERY_S, self.pause_s() / max(1, len(idle))))

    def tell_all(self) -> None:
        """Blocks. Raises RefusedError."""
        with (
            closing(ControlServers(self._credentials, TIMEOUT_S)) as control_servers,
            ThreadPoolExecutor() as threads,
        ):
            addresses = self._credentials.gateways()
            list(threads.map(lambda address: self._tell(control_servers, address), addresses))

    def _tell(self, control_servers: ControlServers, address: str) -> None:
        with suppress(NoAnswerError):
            theirs = control_servers.ask(address, "witness", Testimony, Testimony(self._whole))
            for _ in range(MAX_ROUND_TRIPS):
                if theirs.whole == self._whole:
                    break
                shown = to_show(self._held, theirs.parts or {})
                theirs = control_servers.ask(address, "witness", Testimony, Testimony(self._whole, shown))
                with self._replacing:
                    self._held = after_answer(self._held, shown, theirs.parts or {})
                    self._whole = self._digest()
            for replica in filter(None, map(self._folder.replica_of, theirs.lost)):
                with suppress(OSError):  # Another worker may have the files.
                    body = msgspec.json.encode(to_hand_back(replica))
                    control_servers.send(address, f"hand-back?id={replica.spec.id}", body)
        self._save()

    def _digest(self) -> bytes:
        return digest_of_parts({name: part.digest for name, part in self._held.items()})

    def _save(self) -> None:
        """The roster is last, since the one that it replaces may hold keys: see `Opened.roster_has_keys`."""
        with self._replacing, suppress(OSError):  # It is saved as soon as the disk has room again.
            for name in sorted(self._held, key=lambda name: name == ROSTER):
                if (part := self._held[name]) is not self._saved.get(name):
                    write_whole(_path_of(self._folder, name), msgspec.msgpack.encode(part))
                    self._saved[name] = part


def encrypted_parts(folder: StateFolder) -> dict[str, Encrypted]:
    parts = {}
    for name in (ROSTER, *(each.name for each in folder.encrypted_keys.glob(SHARD_GLOB))):
        with suppress(FileNotFoundError, msgspec.DecodeError):
            parts[name] = msgspec.msgpack.decode(_path_of(folder, name).read_bytes(), type=Encrypted)
    return parts


def _path_of(folder: StateFolder, part: str) -> Path:
    return folder.encrypted_roster if part == ROSTER else folder.encrypted_keys / part
