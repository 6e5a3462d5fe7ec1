"""Calls, by name, to the agents of the other gateways that answer."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Protocol, TypeVar

from msgspec import Struct

from relay.cluster.joining.client import CannotHelpError, ControlServers, NoAnswerError, RefusedError
from relay.cluster.roster import Roster

CALLS_AT_ONCE = 8
CALL_S, LOOK_EVERY_S = 2.0, 0.5
SILENT_S, LONGEST_CALL_S = 3.0, 600.0  # Either ends a patient call.
TRIES = 3  # Of such a call. A busy gateway drops the handshakes that it is late for.

Result = TypeVar("Result")


class Hearsay(Protocol):
    """What an agent knows of the other gateways, by gossip."""

    @property
    def roster(self) -> Roster: ...

    @property
    def addresses(self) -> dict[str, str]:
        """Of those that answer, by name."""

    @property
    def silent(self) -> list[str]: ...


class Peers(Struct, frozen=True):
    """A copy of that, for the accounts process."""

    roster: Roster
    addresses: dict[str, str]
    silent: list[str]


class OtherGateways:
    """Each call raises NoAnswerError."""

    def __init__(self, own_name: str, control_servers: ControlServers, peers: Callable[[], Hearsay]) -> None:
        self.own_name, self._control_servers, self._peers = own_name, control_servers, peers

    @property
    def roster(self) -> Roster:
        return self._peers().roster

    @property
    def answering(self) -> dict[str, str]:
        """Their addresses."""
        return self._peers().addresses

    @property
    def silent(self) -> list[str]:
        return self._peers().silent

    async def ask(self, name: str, path: str, reply: type[Result], request: object) -> Result:
        with _refusal_as_no_answer():
            address = self._address_of(name)
            return await asyncio.to_thread(self._control_servers.ask, address, path, reply, request)

    async def ask_patiently(
        self, name: str, path: str, reply: type[Result], request: object, most_s: float = LONGEST_CALL_S
    ) -> Result:
        """For a call that may be long, or wait behind one. It lasts until that gateway falls silent."""
        call = asyncio.create_task(self._ask_while_heard(name, path, reply, request))
        heard_s = began_s = time.monotonic()
        try:
            while not (await asyncio.wait([call], timeout=LOOK_EVERY_S))[0]:
                now_s = time.monotonic()
                if name in self.answering:
                    heard_s = now_s
                if now_s > heard_s + SILENT_S or now_s > began_s + most_s:
                    raise NoAnswerError(f"{name} does not answer")
            with _refusal_as_no_answer():
                return call.result()
        finally:
            call.cancel()

    async def _ask_while_heard(self, name: str, path: str, reply: type[Result], request: object) -> Result:
        tries_left = TRIES
        while True:
            try:
                return await self._control_servers.ask_at_length(self._address_of(name), path, reply, request)
            except CannotHelpError:
                raise
            except NoAnswerError:
                if not (tries_left := tries_left - 1) or name not in self.answering:
                    raise

    def _address_of(self, name: str) -> str:
        if not (gateway := self.roster.reachable_gateways.get(name)):
            raise NoAnswerError(f"{name} has no address")
        return gateway.address


@contextmanager
def _refusal_as_no_answer() -> Iterator[None]:
    try:
        yield
    except RefusedError as error:
        raise NoAnswerError(str(error)) from None


async def call_each(
    names: Iterable[str], call: Callable[[str], Awaitable[Result]]
) -> tuple[dict[str, Result], dict[str, str]]:
    """A few at a time. Returns the results, and why each of the others did not answer."""
    results, failures, waiting = dict[str, Result](), dict[str, str](), iter(list(names))

    async def take_turns() -> None:
        for name in waiting:
            try:
                results[name] = await call(name)
            except NoAnswerError as error:
                failures[name] = str(error)

    await asyncio.gather(*(take_turns() for _ in range(CALLS_AT_ONCE)))
    return results, failures
