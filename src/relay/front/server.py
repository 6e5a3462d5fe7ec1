"""A front's process: its listening socket, its links to the coordinators, and how it stops."""

import asyncio
import contextlib
import ipaddress
import signal
import socket
import ssl
import time
from collections.abc import Callable
from functools import partial

import structlog
import uvicorn
from fastapi import FastAPI

from relay.errors import UserError
from relay.front.app import build_app
from relay.front.http.connections import NO_PROXY, BoundedConnection
from relay.front.http.outlet import OutletContext, limit_slow_readers
from relay.front.http.plain_port import PlainPort
from relay.front.http.shedding import Room
from relay.front.models.registry import Models
from relay.gateway.errors import ApiError, not_serving
from relay.gateway.event_loop import Lateness, collect_garbage, prepare_loop, settle_memory, watch_lag
from relay.gateway.interface import DRAINING
from relay.options import ApiOptions, listed
from relay.transport.door import API_PORT, Door
from relay.transport.tls import Credentials

BACKLOG_CONNECTIONS = 4096
SLOW_READERS_S = 1.0  # Once the drain is over, for lagging streams to drop their backlogs.
LAST_WRITES_S = 5  # For every request to end.
LAST_REPORTS_S = 6.5  # For a coordinator to save its usage, after SIGINT...
DRAINED_REPORTS_S = 30.0  # ...and after a drain.
DRAIN_POLL_S = 0.1

log = structlog.get_logger()


def open_listener(host: str, port: int, *, is_shared: bool = False) -> socket.socket:
    """It is bound, but refuses connections until `serve` can answer them, so clients try another gateway.

    The kernel deals connections out evenly between sockets that share a port.
    """
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        listener = _bind(family, address, is_shared=is_shared)
    except OSError as error:
        reason = (error.strerror or "").partition(" (")[0]
        raise UserError(
            f"Cannot listen on {host}:{port}: {reason}. Choose another --port or --host."
        ) from None
    limit_slow_readers(listener)
    return listener


def _bind(family: socket.AddressFamily, address: tuple[object, ...], *, is_shared: bool) -> socket.socket:
    with contextlib.ExitStack() as unless_bound:
        listener = unless_bound.enter_context(socket.socket(family))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, is_shared)
        listener.bind(address)
        unless_bound.pop_all()
    return listener


async def serve(
    listener: socket.socket,
    credentials: Credentials,
    models: Models,
    api: ApiOptions,
    drain_s: float,
) -> None:
    """Returns after SIGTERM once the open replies have been sent, or after SIGINT at once."""
    prepare_loop()
    coordinators = models.coordinators
    async with asyncio.TaskGroup() as group:
        chores = (
            credentials.keep_fresh(),
            coordinators.run(),
            coordinators.outbox.run(),
            models.run(),
            collect_garbage(),
        )
        tasks, deadlines_s = [group.create_task(chore) for chore in chores], list[float]()
        log.info("waiting for a coordinator")
        await coordinators.has_a_coordinator.wait()
        any_host = not ipaddress.ip_address(listener.getsockname()[0]).is_loopback
        origins = listed(api.allowed_origins)
        app = build_app(models, room := Room(), origins, any_host=any_host)
        server = _Server(app, api, partial(_answer_to_probe, models))

        async def drain() -> None:
            log.info("draining", limit_s=drain_s)
            await coordinators.give_notice()
            await server.replies_sent(drain_s)
            stop(DRAINED_REPORTS_S)

        def stop(reports_s: float = LAST_REPORTS_S) -> None:
            deadlines_s.append(time.monotonic() + reports_s)
            coordinators.shut_down()
            loop.call_later(SLOW_READERS_S, server.leave_slow_readers)
            server.should_exit = True

        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, lambda: tasks.append(group.create_task(drain())))
        loop.add_signal_handler(signal.SIGINT, stop)
        settle_memory()
        tasks.append(group.create_task(_watch_load(models, room)))
        listener.listen(BACKLOG_CONNECTIONS)
        log.info("listening")
        await _ended_by(stop, asyncio.create_task(server.serve([listener.dup()])))
        await coordinators.outbox.finish(lambda: time.monotonic() < min(deadlines_s, default=0))
        for task in tasks:
            task.cancel()
    log.info("stopped")


def _answer_to_probe(models: Models) -> ApiError:
    """The proxies in deploy/ go by these statuses. Unlike /health, this waits for no coordinator."""
    if models.coordinators.is_stopping or models.coordinators.out_of_time.is_set():
        return not_serving(DRAINING, to_operator=False)
    return NO_PROXY if models.first_that_is_up else ApiError(424, "unavailable", "No ring is in reach.")


async def _watch_load(models: Models, room: Room) -> None:
    """For ever."""
    coordinators, lateness = models.coordinators, Lateness()

    def judge(_lag_s: float) -> None:
        room.see(time.monotonic(), is_late=lateness.is_late() or coordinators.are_late)

    await asyncio.gather(
        watch_lag(models.metrics.lag_s.observe, lateness.observe, turn=coordinators.readers_turn),
        watch_lag(judge),  # It waits for no turn, since the room grows while it is not told of lateness.
    )


async def _ended_by(stop: Callable[[], None], serving: asyncio.Task[None]) -> None:
    """A front that cannot go on still tells its clients."""
    try:
        await asyncio.shield(serving)
    except asyncio.CancelledError:
        stop()
        await serving
        raise


class _Server(uvicorn.Server):
    def __init__(self, app: FastAPI, api: ApiOptions, answer_to_probe: Callable[[], ApiError]) -> None:
        config = uvicorn.Config(
            app,
            http=BoundedConnection,
            ws="none",
            lifespan="off",
            log_config=None,
            access_log=False,
            proxy_headers=False,
            server_header=False,
            backlog=BACKLOG_CONNECTIONS,
            timeout_graceful_shutdown=LAST_WRITES_S,
        )
        super().__init__(config)
        self._connect = partial(BoundedConnection, answer_to_probe=answer_to_probe)
        self._doors, self._tls = contextlib.ExitStack(), None
        if api.ssl_certfile:
            self._tls = OutletContext(ssl.PROTOCOL_TLS_SERVER)
            self._tls.load_cert_chain(api.ssl_certfile, api.ssl_keyfile)

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        """Uvicorn would give strangers' handshakes all the time that they ask for, and serve the dead."""
        assert sockets
        await super().startup([])
        connect = partial(self._connect, self.config, self.server_state, self.lifespan.state)
        listener, tls = sockets[0], self._tls
        port = Door(listener, tls, connect, policy=API_PORT) if tls else PlainPort(listener, connect)
        self._doors.callback(port.close)

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        self._doors.close()
        await super().shutdown(sockets)

    async def replies_sent(self, limit_s: float) -> None:
        """Waits for those that are open now. A reply outlasts its streams if its client is slow."""
        owed = [(each, each.cycle) for each in self._connections]
        deadline_s = time.monotonic() + limit_s
        while owed := [(each, cycle) for each, cycle in owed if each.is_delivering(cycle)]:
            if time.monotonic() >= deadline_s:
                return
            await asyncio.sleep(DRAIN_POLL_S)

    def leave_slow_readers(self) -> None:
        for each in self._connections:
            each.transport.leave()

    @property
    def _connections(self) -> list[BoundedConnection]:
        return [each for each in self.server_state.connections if isinstance(each, BoundedConnection)]

    def capture_signals(self) -> contextlib.AbstractContextManager[None]:  # type: ignore[override]
        """Uvicorn would stop listening at the signal. We go on answering 503 until the streams have ended."""
        return contextlib.nullcontext()
