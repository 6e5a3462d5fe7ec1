"""Keeps this machine's files those of the cluster spec that the gateways now serve.

A fetch may take hours, so it holds up no other news, and is given up as soon as its spec is no longer wanted.
"""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress

from relay.agent.model_files import ModelFiles
from relay.agent.status_printer import StatusPrinter
from relay.control.joining.client import NoAnswerError, RefusedError, Registrars
from relay.control.joining.messages import ClusterSpec, News
from relay.errors import UserError
from relay.terminal import Terminal
from relay.transport.tls import Credentials

EVERY_S = 0.25
RETRY_S = 5.0  # After something could not be done.
# The only gateway that has a spec may just be restarting. After this long, an earlier spec is the cluster's.
PATIENCE_S = 10.0


class Follower:
    def __init__(
        self,
        model_files: ModelFiles,
        credentials: Credentials,
        terminal: Terminal,
        printer: StatusPrinter,
        *,
        is_gateway: bool,
    ) -> None:
        self._files, self._credentials, self._terminal = model_files, credentials, terminal
        self._printer, self._is_gateway = printer, is_gateway
        self._wanted, self._source = model_files.replica.spec.stamp, ""
        self._unheard_since_s = math.inf  # Since when no news has named the wanted spec.
        self._doubts_files = not model_files.checked.is_set()

    def on_news(self, news: News) -> None:
        now_s = time.monotonic()
        self._unheard_since_s = min(self._unheard_since_s, now_s)
        if news.spec_stamp >= self._wanted or now_s - self._unheard_since_s >= PATIENCE_S:
            self._wanted, self._source, self._unheard_since_s = news.spec_stamp, news.spec_at, math.inf

    def on_failure(self) -> None:
        """A node has given up, perhaps because a fetched file has been deleted or damaged."""
        self._doubts_files = True

    async def run(self) -> None:
        """For ever, or until the cluster refuses this machine."""
        with closing(Registrars(self._credentials)) as registrars:
            while True:
                try:
                    with suppress(NoAnswerError):
                        await self._follow(registrars)
                except RefusedError:
                    raise
                except UserError as error:
                    self._terminal.say(f"This machine goes on as it was, and will try again: {error}")
                    await asyncio.sleep(RETRY_S)
                await asyncio.sleep(EVERY_S)

    async def _follow(self, registrars: Registrars) -> None:
        wanted, spec = self._wanted, self._files.replica.spec
        if self._would_replace(wanted):
            spec = await asyncio.to_thread(registrars.ask, self._source, "spec", ClusterSpec)
        if self._would_replace(spec.stamp):
            await _unless(lambda: self._wanted not in (wanted, spec.stamp), self._adopt(spec))
        elif self._doubts_files and self._files.are_fetched:
            await _unless(lambda: self._wanted != wanted, self._adopt(self._files.replica.spec))
        else:
            await self._files.look_for_new_drafter()

    def _would_replace(self, stamp: int) -> bool:
        """A gateway can hand out its own spec, so that stays the cluster's until there is a later one."""
        ours = self._files.replica.spec.stamp
        return stamp > ours if self._is_gateway else stamp != ours

    async def _adopt(self, spec: ClusterSpec) -> None:
        with self._printer.aside():
            await self._files.adopt(spec, self._terminal)
        self._doubts_files = False


async def _unless(is_unwanted: Callable[[], bool], work: Coroutine[None, None, None]) -> None:
    task = asyncio.create_task(work)
    try:
        while not (task.done() or is_unwanted()):
            await asyncio.wait([task], timeout=EVERY_S)
    finally:
        task.cancel()
        await asyncio.wait([task])
    if not task.cancelled():
        task.result()
