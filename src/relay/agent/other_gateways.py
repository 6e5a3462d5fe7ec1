"""Calls, by name, to the agents of the other gateways that answer."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from relay.agent.gossip import EVERY_S, Gossiper
from relay.control.joining.client import NoAnswerError, RefusedError, Registrars

CALLS_AT_ONCE = 8
PATIENT_S = 600.0  # For a call that adds up or copies a great deal.

Result = TypeVar("Result")


class OtherGateways:
    """Each call raises NoAnswerError."""

    def __init__(self, gossiper: Gossiper, registrars: Registrars, patient: Registrars) -> None:
        """The second waits for `PATIENT_S`."""
        self._gossiper, self._registrars, self._patient = gossiper, registrars, patient

    @property
    def answering(self) -> dict[str, str]:
        """Their addresses."""
        return {gossip.standing.name: address for address, gossip in self._gossiper.answering.items()}

    async def ask(self, name: str, path: str, reply: type[Result], request: object) -> Result:
        return await self._ask(self._registrars, name, path, reply, request)

    async def ask_patiently(self, name: str, path: str, reply: type[Result], request: object) -> Result:
        """For as long as that gateway goes on answering other calls."""
        call = asyncio.create_task(self._ask(self._patient, name, path, reply, request))
        try:
            while not call.done() and name in self.answering:
                await asyncio.wait([call], timeout=EVERY_S)
            if not call.done():
                raise NoAnswerError(f"{name} does not answer")
            return call.result()
        finally:
            call.cancel()

    async def _ask(
        self, registrars: Registrars, name: str, path: str, reply: type[Result], request: object
    ) -> Result:
        if not (gateway := self._gossiper.roster.reachable_gateways.get(name)):
            raise NoAnswerError(f"{name} has no address")
        try:
            return await asyncio.to_thread(registrars.ask, gateway.address, path, reply, request)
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
