"""The thread that computes. It alone touches the model, so a long step never delays a heartbeat."""

import asyncio
import itertools
import math
import queue
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future

import structlog

from relay.cluster.joining.replica import UnwantedError
from relay.control.wire import ToStage
from relay.errors import UserError
from relay.ring.interface import Effect, GatewayId, Respond
from relay.ring.messages import Admission, Cancel, ProtocolError, Submit
from relay.ring.sizes import message_bytes
from relay.speculation.drafters.distilled.file import DrafterFile
from relay.store.files import DiskAnswer
from relay.worker.assignment import Assignment, Shard
from relay.worker.delay_line import DelayLine
from relay.worker.loading import Loaded, newly_distilled
from relay.worker.stage_runner import StageRunner
from relay.worker.watchdog import Activity

# Past this, messages are dropped. The ring recovers from a lost batch, and a gateway from the answer `full`.
MAX_WAITING_BYTES = 256 * 2**20
PRELOAD_AGAIN_S = 30.0
_LONGEST_WAIT_S = 1.0
_MAX_BETWEEN_STEPS = 512
# Messages keep a step waiting this long, or as long as the last one took. Otherwise the first of a twin's
# hedges, whose gap is the longest, would wait until the last had been read.
_READING_S = 0.02

log = structlog.get_logger()


class Engine:
    """Call its methods from the loop's thread. The callbacks run there too."""

    def __init__(
        self,
        runner: StageRunner,
        perform: Callable[[list[Effect]], None],
        reject: Callable[[GatewayId, str], None],
        now_s: Callable[[], float] = time.monotonic,
    ) -> None:
        self._runner, self._perform, self._reject, self._now_s = runner, perform, reject, now_s
        self._loop = asyncio.get_running_loop()
        self._inbox: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._crashed: asyncio.Future[None] = self._loop.create_future()
        self._delivered_bytes = self._taken_bytes = 0  # Each is written by one thread.
        self._numbers = itertools.count()
        self._began_s = self._now_s()  # Of what the runner did after the inbox was last read.
        self._latest_start: Callable[[], None] | None = None
        self._wanted: Shard | None = None
        self._loading: Shard | None = None
        self.task: Activity | None = None
        self.failed_layer: int | None = None  # As in `Member`.

    async def run(self) -> None:
        """Ends only by raising what the thread raised."""
        self._delay_line = DelayLine(self._perform)
        threading.Thread(target=self._work, name="engine", daemon=True).start()
        await self._crashed

    def is_load_unwanted(self) -> bool:
        """Whether other layers have been assigned since it began. Any thread may ask."""
        loading, wanted = self._loading, self._wanted
        return bool(loading and wanted and not loading.serves(wanted))

    def assign(self, assignment: Assignment | None, shard: Shard | None) -> None:
        def start_stage() -> None:
            self.task, self._loading = Activity(next(self._numbers), is_loading=True), shard
            try:
                self._runner.prepare(shard)
                if shard and shard.layers.start == self.failed_layer:
                    self.failed_layer = None
            except UnwantedError:
                return
            except UserError as error:
                if assignment:
                    raise
                self.failed_layer = shard.layers.start if shard else None
                log.error("cannot preload", reason=str(error))  # It may yet take a stage that it has.
                self._loop.call_soon_threadsafe(self._loop.call_later, PRELOAD_AGAIN_S, try_again)
            finally:
                self._loading = None
            self._runner.assign(assignment, self._now_s())

        def try_again() -> None:
            if self._latest_start is start_stage:
                self._inbox.put(start_stage)

        self._latest_start, self._wanted = start_stage, shard
        self._inbox.put(start_stage)

    async def change_drafter(self, file: DrafterFile) -> None:
        """The drafter is built in another thread, so that no step waits for it."""
        asked = Future[Loaded | None]()
        self._inbox.put(lambda: asked.set_result(self._runner.loaded))  # After any load that is under way.
        loaded = await asyncio.shield(asyncio.wrap_future(asked))
        if loaded and (drafter := await asyncio.to_thread(newly_distilled, loaded, file)):

            def change() -> None:
                drafter.forget()
                self._runner.change_drafter(Loaded(loaded.layers, drafter))

            self._inbox.put(change)

    def deliver(self, message: ToStage, source: GatewayId) -> None:
        arrived_s, size = self._now_s(), message_bytes(message)

        def receive() -> None:
            self._taken_bytes += size
            try:
                self._emit(self._runner.receive(message, source, arrived_s))
            except ProtocolError as error:
                self._loop.call_soon_threadsafe(self._reject, source, str(error))

        waiting_bytes = self._delivered_bytes - self._taken_bytes
        if waiting_bytes < (2 if isinstance(message, Cancel) else 1) * MAX_WAITING_BYTES:
            self._delivered_bytes += size
            self._inbox.put(receive)
        elif isinstance(message, Submit):
            self._perform([Respond(source, Admission(message.ticket, "full"))])
        elif isinstance(message, Cancel):
            # Dropping the link cancels all its requests.
            self._reject(source, "too many messages are waiting")

    def on_disk(self, answer: DiskAnswer) -> None:
        """From any thread."""
        self._inbox.put(lambda: self._emit(self._runner.on_disk(answer, self._now_s())))

    def disconnect(self, source: GatewayId) -> None:
        self._inbox.put(lambda: self._runner.disconnect(source))

    def _work(self) -> None:
        try:
            while True:
                self._turn()
        except Exception as error:
            if not self._loop.is_closed():
                self._loop.call_soon_threadsafe(self._crashed.set_exception, error)

    def _turn(self) -> None:
        if not self._runner.is_mid_step:
            self._read_inbox(max(self._now_s() - self._began_s, _READING_S))
            self._began_s = self._now_s()
        self.task = Activity(next(self._numbers))
        self._emit(*self._runner.advance(self._now_s()))

    def _read_inbox(self, limit_s: float) -> None:
        """Handle messages until the runner has something to do, and they run out or have taken `limit_s`."""
        due_s = math.inf
        for _ in range(_MAX_BETWEEN_STEPS):
            wait_s = min(max(self._runner.wake_s - (now_s := self._now_s()), 0), _LONGEST_WAIT_S)
            due_s = math.inf if wait_s else min(due_s, now_s)
            if now_s - due_s > limit_s:
                return
            self.task = None
            try:
                task = self._inbox.get(timeout=wait_s)
            except queue.Empty:
                return
            self.task = Activity(next(self._numbers))
            task()

    def _emit(self, effects: list[Effect], not_before_s: float = 0) -> None:
        if effects:
            self._delay_line.put(effects, not_before_s)
