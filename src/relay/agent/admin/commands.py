"""How a control server begins and ends an operator's command. Every method raises ApiError.

A change is decided on what most gateways know, and ends with `confirm`. If its check is one that a merge
could undo, such as "another model is left", it is decided and confirmed `exclusively`.
"""

import asyncio
import time
from base64 import b64decode
from collections.abc import AsyncIterator, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, suppress
from contextvars import ContextVar

from relay.agent.etcd.in_use import EtcdInUse
from relay.agent.etcd.lock import Turn, locked
from relay.agent.host.state_folder import StateFolder
from relay.agent.roster import gossip, operator_actions
from relay.agent.roster.gossip import Gossiper
from relay.cluster.joining.encryption import encrypt
from relay.cluster.joining.messages import ROSTER, Encrypted
from relay.cluster.keys.keyring import Keyring
from relay.cluster.merging import canonical
from relay.cluster.roster import Roster
from relay.control.etcd.bodies import EtcdError, put
from relay.control.keys import ROOT
from relay.errors import UserError
from relay.gateway.errors import ApiError
from relay.migrations.encrypted import decrypt_copy
from relay.transport.certificates import Authority

LOOK_EVERY_S = 0.05
MAX_SYNC_S = operator_actions.MAX_ROUNDS * gossip.EVERY_S
MAX_READ_S = 2 * gossip.FRESH_S
MAX_ETCD_WAIT_S = 10.0  # It may be choosing a leader.
MAX_TURN_WAIT_S = 180.0  # A change of model may keep its turn for two minutes, while machines come free.
# What a holder of the lock has decided, until that is confirmed. The next holder must count on it.
UNCONFIRMED = ROOT + b"commands/unconfirmed"

_turn = ContextVar[Turn | None]("turn", default=None)


@contextmanager
def saving() -> Iterator[None]:
    """Around a change's first write, before any other gateway has heard of it."""
    try:
        yield
    except OSError as error:
        why = f"this gateway cannot save the change ({error.strerror}); make room on its disk"
        raise ApiError(503, "not_confirmed", f"nothing has changed: {why}") from None


class Commands:
    def __init__(self, folder: StateFolder, gossiper: Gossiper, etcd: EtcdInUse) -> None:
        self._folder, self._gossiper, self._etcd = folder, gossiper, etcd
        self._secret = Authority.load(folder.node_authority).secret  # Others may write to an operator's etcd.
        self._queue = asyncio.Lock()

    async def sync(self) -> None:
        """Returns once this gateway knows all that those within its reach do."""
        await self._catch_up()
        await self._gossiper.spread()

    async def _catch_up(self) -> None:
        deadline_s = time.monotonic() + MAX_SYNC_S
        while problem := self._gossiper.problem:
            if time.monotonic() > deadline_s:
                raise ApiError(503, "catching_up", f"nothing has changed: {problem}")
            await asyncio.sleep(LOOK_EVERY_S)

    async def read(self) -> None:
        """Returns once this gateway knows all that most gateways do."""
        if lack := await self.try_to_read():
            raise ApiError(503, "not_confirmed", f"nothing has changed: {lack}")

    async def try_to_read(self, *, surely: bool = False) -> str | None:
        """Why that failed, if it did. With `surely`, one whose disk may be an old copy does not count."""
        await self._catch_up()
        gossiper, deadline_s = self._gossiper, time.monotonic() + MAX_READ_S
        while True:
            is_last_try = time.monotonic() > deadline_s
            if await (gossiper.catch_up() if surely else gossiper.hear_most()):
                return None
            if is_last_try:
                names = " and ".join(gossiper.silent) or "the others"
                return f"too few gateways answer; start {names}, or `relay remove` one that is gone for good"
            await asyncio.sleep(gossip.EVERY_S)

    async def confirm(self, change: Roster | None = None, keys: Keyring | None = None) -> None:
        """Returns once most gateways have saved the change, and all else that this one has been told.

        So a command that finds its work done confirms too: an earlier try may not have been saved.
        """
        roster = self._gossiper.roster.commanded.merge(change or Roster())
        if turn := _turn.get():
            encrypted = encrypt(
                ROSTER, canonical(Roster(removed=roster.removed, catalog=roster.catalog)), self._secret
            )
            try:
                await turn.write(put(UNCONFIRMED, encrypted))
            except EtcdError as error:
                raise ApiError(503, "not_confirmed", f"{error}, so nothing is confirmed; try again") from None
        try:
            await asyncio.to_thread(operator_actions.record, self._folder, roster, keys, self._gossiper.keys)
        except UserError as error:
            raise ApiError(503, "not_confirmed", str(error)) from None
        if turn:
            with suppress(EtcdError):  # The next holder then reads what it knows already.
                await turn.write({"request_delete_range": {"key": UNCONFIRMED}})

    @asynccontextmanager
    async def exclusively(self) -> AsyncIterator[Turn]:
        """Inside, this gateway knows what each earlier holder decided, and no other decides. It may nest."""
        if turn := _turn.get():
            yield turn
            return
        await self._catch_up()
        async with AsyncExitStack() as stack:
            try:
                async with asyncio.timeout(MAX_TURN_WAIT_S):
                    await stack.enter_async_context(self._queue)
                    turn = await self._lock(stack)
                await self._take_over(turn)
            except EtcdError as error:
                raise ApiError(503, "not_confirmed", f"nothing has changed: {error}") from None
            except TimeoutError:
                raise ApiError(409, "conflict", "nothing has changed: other commands are under way") from None
            await self.read()
            if (name := self._gossiper.name) in self._gossiper.roster.removed:
                raise ApiError(409, "conflict", f"nothing has changed: {name} has just been removed")
            stack.callback(_turn.reset, _turn.set(turn))
            yield turn

    async def _lock(self, stack: AsyncExitStack) -> Turn:
        deadline_s = time.monotonic() + MAX_ETCD_WAIT_S
        while True:
            try:
                return await stack.enter_async_context(locked(self._etcd.connection()))
            except EtcdError:
                if time.monotonic() > deadline_s:
                    raise
            await asyncio.sleep(gossip.EVERY_S)

    async def _take_over(self, turn: Turn) -> None:
        for entry in (await turn.etcd.ask("kv/range", key=UNCONFIRMED)).get("kvs", ()):
            part = Encrypted(content=b64decode(entry.get("value", "")))
            decided, *_ = decrypt_copy({ROSTER: part}, self._secret)
            with suppress(OSError):  # It holds, and `confirm` says if it cannot be saved.
                self._gossiper.merge(decided)
