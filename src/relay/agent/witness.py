"""A worker's machine keeps a sealed copy of the roster, and shows it to each gateway in turn.

So gateways on old disks learn what they have forgotten, even if all of them have. A copy is only ever
replaced by that of a gateway which has merged it, so it never goes back.
"""

import asyncio
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import msgspec

from relay.agent.state_folder import StateFolder
from relay.control.joining.client import NoAnswerError, Registrars
from relay.control.joining.messages import Sealed
from relay.disk import write_whole

EVERY_S = 0.5
TIMEOUT_S = 2.0


class Witness:
    def __init__(self, folder: StateFolder) -> None:
        self._path, self._credentials = folder.sealed_roster, folder.worker
        self._held = Sealed()
        with suppress(FileNotFoundError, msgspec.DecodeError):
            self._held = msgspec.msgpack.decode(self._path.read_bytes(), type=Sealed)
        self._saved, self._replacing = self._held, threading.Lock()

    async def run(self) -> None:
        """For ever, or until the cluster refuses this machine. A dead gateway holds up none of the rest."""
        calls: dict[str, asyncio.Task[None]] = {}
        with closing(Registrars(self._credentials, TIMEOUT_S)) as registrars:
            async with asyncio.TaskGroup() as group:
                for turn in itertools.count():
                    addresses = self._credentials.gateways()
                    if idle := [each for each in addresses if each not in calls or calls[each].done()]:
                        address = idle[turn % len(idle)]
                        calls[address] = group.create_task(asyncio.to_thread(self._tell, registrars, address))
                    await asyncio.sleep(EVERY_S)

    def tell_all(self) -> None:
        """Blocks. Raises RefusedError."""
        with closing(Registrars(self._credentials, TIMEOUT_S)) as registrars, ThreadPoolExecutor() as threads:
            list(threads.map(lambda address: self._tell(registrars, address), self._credentials.gateways()))

    def _tell(self, registrars: Registrars, address: str) -> None:
        shown = self._held
        with suppress(NoAnswerError):
            theirs = registrars.ask(address, "witness", Sealed, Sealed(shown.digest))
            if theirs.digest != shown.digest and not theirs.content:
                theirs = registrars.ask(address, "witness", Sealed, shown)
            with self._replacing, suppress(OSError):  # It is saved as soon as the disk has room again.
                if theirs.content and self._held is shown:
                    self._held = theirs
                if self._saved is not self._held:
                    write_whole(self._path, msgspec.msgpack.encode(self._held))
                    self._saved = self._held
