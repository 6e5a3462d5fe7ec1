"""The HTTPS server on a gateway's machine by which other machines join, fetch the model and reach etcd.

A caller is identified by its certificate. Only the routes that lead to a certificate are open without one.
A front's opens only the updates, the spec, and what of the model is not weights.
Until the gateway is level with its cluster, it answers only the routes by which it catches up.
"""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import aclosing, asynccontextmanager, closing, suppress
from functools import partial
from operator import attrgetter
from typing import Protocol, cast

import aiohttp
import msgspec
from aiohttp import web
from msgspec.structs import replace

from relay.agent.admin.pool_status import PoolStatus
from relay.agent.admin.routes import AdminApi
from relay.agent.etcd.connection import EtcdConnection, with_edition
from relay.agent.etcd.in_use import MEMBER_PATH, EtcdInUse
from relay.agent.host.state_folder import StateFolder
from relay.agent.join.handler import JoinHandler, NotYetError, removal_notice
from relay.agent.pools.lost_specs import LostSpecs
from relay.agent.roster.gossip import Gossiper
from relay.agent.roster.long_poll import LongPolls
from relay.agent.usage.own_front import FrontWord
from relay.cluster.catalog import POOL_PATTERN
from relay.cluster.joining.client import REFUSED, SAME_VERSION
from relay.cluster.joining.encryption import EncryptedCopy
from relay.cluster.joining.messages import (
    ACCESS_HELD_S,
    Access,
    ClusterUpdate,
    EtcdRejoin,
    Gossip,
    HandedBack,
    JoinRequest,
    Testimony,
)
from relay.cluster.joining.replica import SPEC_HEADER, Replica
from relay.cluster.protocols import EDITION, PROTOCOLS_HEADER, SPOKEN, Protocols
from relay.cluster.roster import Roster, machine_of, nodes_of
from relay.control.etcd.bodies import EtcdError
from relay.errors import UserError
from relay.migrations.encrypted import decrypt_copy
from relay.transport.certificates import Authority, key_digest_in
from relay.transport.door import Door
from relay.transport.tcp import listen_on
from relay.transport.tls import Holder, Role, holder_of

MAX_BODY_BYTES = 4 * 2**20
MAX_GOSSIP_BYTES = 2**30  # Gateways are trusted, and no roster may be too large for a revocation to spread.
MAX_LARGE_COPY_BYTES, LARGE_COPY_S = 32 * 2**20, 60.0
MAX_HANDED_BACK_BYTES = 128 * 2**20  # The largest tokenizers take a third of this.
MAX_JOIN_REQUEST_BYTES = 8192  # Anyone at all may send one.
CONNECTIONS_PER_NODE = 64
IDLE_CONNECTION_S = 75.0
LAST_REPLIES_S, LAST_HANDLERS_S = 0.2, 5.0  # As it stops: until it hangs up, and until it waits no more.
ACCESS_LOOK_S = 0.05
ETCD_CALL = "/v3/{call:kv/(range|txn|put|deleterange)|lease/[a-z]+|watch}"  # Not its members, or its users.
NO_MEMBER = "this gateway runs no member of etcd"
# By these a machine learns its duties, or adds to what this gateway stores. It must speak our protocol.
BETWEEN_AGENTS = {"/update", "/spec", "/gossip", "/witness", "/hand-back", "/readmit"}
BETWEEN_AGENTS |= {"/usage_logs", "/pause", "/subtotals", "/hand-over"}
BETWEEN_AGENTS |= {"/news"}  # No route. Agents of earlier protocols poll it, and only a refusal stops them.
GATEWAYS: Sequence[Role] = ("gateway",)
NODES: Sequence[Role] = ("worker", "gateway")
FRONTS_TOO: Sequence[Role] = (*NODES, "front")

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


@asynccontextmanager
async def serving(app: web.Application) -> AsyncIterator[web.Server]:
    """Hanging up ends the last handlers. If aiohttp's own timeout met one's end, it would log a traceback."""
    runner = web.AppRunner(
        app,
        access_log=None,
        handler_cancellation=True,
        auto_decompress=False,  # No caller compresses, and a few bytes could inflate for seconds.
        lingering_time=0,  # A body that was refused ends its connection, and is not read.
        keepalive_timeout=IDLE_CONNECTION_S,
        shutdown_timeout=LAST_HANDLERS_S,
    )
    await runner.setup()
    server = cast(web.Server, runner.server)
    try:
        yield server
    finally:
        asyncio.get_running_loop().call_later(LAST_REPLIES_S, _hang_up, server)
        await runner.cleanup()


def _hang_up(server: web.Server) -> None:
    for connection in server.connections:
        if connection.transport:
            connection.transport.abort()


class ControlServerOwner(Protocol):
    """The agent whose control server this is."""

    @property
    def replicas(self) -> Mapping[str, Replica]: ...
    @property
    def lost_specs(self) -> LostSpecs: ...
    def update(self, machine: str) -> ClusterUpdate: ...
    def access(self) -> Access: ...
    def on_refusal(self, caller: str, reason: str) -> None: ...


class ControlServer:
    def __init__(
        self,
        host: ControlServerOwner,
        folder: StateFolder,
        gossiper: Gossiper,
        etcd: EtcdInUse,
        admin: AdminApi,
        pool_status: PoolStatus,
    ) -> None:
        self._host, self._gossiper, self._in_use = host, gossiper, etcd
        self._joins = JoinHandler(folder, gossiper)
        self._authority = Authority.load(folder.control_server_authority)
        self._copy_secret = Authority.load(folder.node_authority).secret
        self._last_copy = EncryptedCopy(gossiper.roster, gossiper.keys, self._copy_secret)
        self._reading_a_large_copy, self._keys_changed = asyncio.Lock(), asyncio.Event()
        gossiper.key_store.on_change = self._keys_changed.set
        self._admin, self._pool_status = admin, pool_status
        self.long_polls = LongPolls(lambda: (gossiper.roster, self._update_for(gossiper.name)))

    @asynccontextmanager
    async def listening(self, host: str, port: int, context: ssl.SSLContext) -> AsyncIterator[None]:
        middlewares = [self._hang_up_on_the_removed, _explain_failures, self._check_protocols]
        app = web.Application(middlewares=middlewares, client_max_size=MAX_BODY_BYTES)
        app.on_response_prepare.append(_state_protocols)
        app.router.add_get("/authority", self._show_authority)
        app.router.add_post("/enrol", self._enrol)
        app.router.add_get("/update", self._update)
        app.router.add_get("/spec", self._spec)
        app.router.add_get("/files/{name:.+}", self._file)
        app.router.add_post(ETCD_CALL, self._etcd)
        app.router.add_post(f"/pools/{{pool:{POOL_PATTERN}}}/{{edition:[0-9]{{1,6}}}}{ETCD_CALL}", self._etcd)
        app.router.add_post(MEMBER_PATH + ETCD_CALL, self._member)
        app.router.add_post("/gossip", self._gossip)
        app.router.add_post("/witness", self._witness)
        app.router.add_post("/hand-back", self._hand_back)
        app.router.add_post("/access", self._access)
        app.router.add_post("/readmit", self._readmit)
        app.add_routes(self._admin.routes(partial(self._identify, roles=GATEWAYS)))
        app.add_routes(self._pool_status.routes(partial(self._identify, roles=GATEWAYS)))
        async with serving(app) as server:
            with closing(Door(listen_on(host, port), context, server, CONNECTIONS_PER_NODE, self._removed)):
                yield

    def _removed(self) -> frozenset[str]:
        return nodes_of(self._gossiper.roster.removed)

    @web.middleware
    async def _hang_up_on_the_removed(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """After one answer. The door does not pace a connection that it let in before the removal."""
        try:
            return await handler(request)
        finally:
            with suppress(UserError):
                if holder_of(_certificate(request)).name in self._removed():
                    request.protocol.close()

    @web.middleware
    async def _check_protocols(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A refusal ends the caller's agent. So it waits until this gateway is level: before that, the other
        gateways may all be of the caller's version, and serving."""
        if request.path in BETWEEN_AGENTS:
            name = machine_of(self._identify(request, FRONTS_TOO).name)
            if SPOKEN.differences(Protocols.parse(request.headers.get(PROTOCOLS_HEADER, ""))):
                reason = f"{name} runs another version of Relay than {self._gossiper.name}; {SAME_VERSION}"
                self._host.on_refusal(request.remote or "?", reason)
                raise UserError(reason) if self._gossiper.is_level else NotYetError(reason)
        return await handler(request)

    def _caller(self, request: web.Request, roles: Sequence[Role] = NODES) -> Holder:
        """Raises NotYetError while this gateway is behind, since the caller may have been removed."""
        holder = self._identify(request, roles)
        if problem := self._gossiper.problem:
            raise NotYetError(problem)
        return holder

    def _identify(self, request: web.Request, roles: Sequence[Role] = NODES) -> Holder:
        holder = holder_of(_certificate(request))
        if machine_of(holder.name) in self._gossiper.roster.removed:
            raise UserError(removal_notice(machine_of(holder.name)))
        if holder.role not in roles:
            raise UserError(f"this takes a {roles[0]}'s certificate")
        return holder

    async def _show_authority(self, _: web.Request) -> web.Response:
        return web.Response(body=self._authority.pem)

    async def _enrol(self, request: web.Request) -> web.Response:
        body = await request.clone(client_max_size=MAX_JOIN_REQUEST_BYTES).read()
        join_request = msgspec.json.decode(body, type=JoinRequest)
        latest = max(
            (each.spec for each in self._host.replicas.values()), key=attrgetter("stamp"), default=None
        )
        try:
            return _json(await self._joins.admit(join_request, latest.layout.sites if latest else ()))
        except UserError as error:
            self._host.on_refusal(request.remote or "?", str(error))
            raise
        except NotYetError as error:
            if self._gossiper.is_level and self._gossiper.awaited_workers:  # It may take an operator, here.
                self._host.on_refusal(request.remote or "?", str(error))
            raise

    async def _update(self, request: web.Request) -> web.Response:
        name, role = self._identify(request, FRONTS_TOO)
        if role == "worker":
            self._gossiper.hear_poll(name)
        if said := request.query.get("front"):
            self._admin.fronts.hear(machine_of(name), msgspec.json.decode(said, type=FrontWord))

        def update() -> ClusterUpdate:
            self._identify(request, FRONTS_TOO)  # It may have been removed since.
            if name != self._gossiper.name:  # Our own agent asks so as to tell the operator what is wrong.
                self._caller(request, FRONTS_TOO)
            return self._update_for(machine_of(name))

        last_tag, hold_s = request.query.get("last", ""), float(request.query.get("hold_s", 0))
        body, tag = await self.long_polls.answer(update, last_tag, hold_s)
        return web.Response(body=body, content_type="application/json", headers={"ETag": tag})

    def _update_for(self, machine: str) -> ClusterUpdate:
        gossiper, gateways = self._gossiper, self._gossiper.roster.gateways
        wants_witness = machine not in gossiper.roster.machines or gossiper.awaited_workers
        encrypted = b"" if wants_witness or self._host.lost_specs.asked_for else self._encrypted_copy().digest
        silent = [gateways[name].address for name in gossiper.silent]
        must_pause = self._admin.fronts.is_asked_to_stop(machine)
        return replace(self._host.update(machine), encrypted=encrypted, silent=silent, must_pause=must_pause)

    async def _access(self, request: web.Request) -> web.Response:
        """Held until it differs from what the caller has."""
        self._identify(request, roles=GATEWAYS)
        held, deadline_s = (
            msgspec.json.decode(await request.read(), type=Access),
            time.monotonic() + ACCESS_HELD_S,
        )
        while True:
            self._keys_changed.clear()
            access = replace(self._host.access(), keys=self._gossiper.keys.offer(held.keys.hashes))
            if access != held or time.monotonic() > deadline_s:
                return _json(access)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._keys_changed.wait(), ACCESS_LOOK_S)

    async def _witness(self, request: web.Request) -> web.Response:
        """A worker shows its encrypted copy, and takes our part in place of each that we have merged."""
        name, shown = machine_of(self._identify(request).name), await self._testimony(request)
        known, has_keys, is_all = Roster(), False, shown.whole == self._encrypted_copy().digest
        if shown.parts is not None:
            known, keys, has_keys = await asyncio.to_thread(decrypt_copy, shown.parts, self._copy_secret)
            await self._gossiper.hear_keys(keys)
            is_all = self._encrypted_copy().covers(shown.parts)
        if name not in self._gossiper.roster.machines:
            known = known.merge(Roster(machines={name: key_digest_in(_certificate(request))}))
        await self._gossiper.hear_say(known, name, is_all=is_all)
        self._identify(request)  # It may have brought word of its own removal.
        ours = self._encrypted_copy()
        parts = None if shown.parts is None else ours.answer(shown.parts, roster_has_keys=has_keys)
        return _json(Testimony(ours.digest, parts, self._host.lost_specs.asked_for))

    async def _hand_back(self, request: web.Request) -> web.Response:
        self._caller(request)
        lost, id = self._host.lost_specs, request.query.get("id", "")
        async with self._reading_a_large_copy, asyncio.timeout(LARGE_COPY_S):
            if id in lost.asked_for:
                body = await request.clone(client_max_size=MAX_HANDED_BACK_BYTES).read()
                lost.take(id, msgspec.json.decode(body, type=HandedBack))
        return web.Response()

    async def _testimony(self, request: web.Request) -> Testimony:
        """An encrypted roster may have all the keys in it, so one worker at a time may send more."""
        if (request.content_length or 0) <= MAX_BODY_BYTES:
            return msgspec.json.decode(await request.read(), type=Testimony)
        async with self._reading_a_large_copy, asyncio.timeout(LARGE_COPY_S):
            body = await request.clone(client_max_size=MAX_LARGE_COPY_BYTES).read()
            return msgspec.json.decode(body, type=Testimony)

    def _encrypted_copy(self) -> EncryptedCopy:
        last, roster, keys = self._last_copy, self._gossiper.roster, self._gossiper.keys
        if last.roster is not roster or last.keys is not keys:
            self._last_copy = EncryptedCopy(roster, keys, self._copy_secret, last)
        return self._last_copy

    async def _spec(self, request: web.Request) -> web.Response:
        holder = self._caller(request, FRONTS_TOO)
        spec = self._replica(request.query.get("id"), holder).spec
        return _json(spec.for_a_front() if holder.role == "front" else spec)

    def _replica(self, spec: str | None, caller: Holder) -> Replica:
        spec = spec or self._gossiper.roster.catalog.pools[self._pool(None, caller)].spec
        if spec not in self._host.replicas:
            raise NotYetError("this gateway does not have that model's files")
        return self._host.replicas[spec]

    def _pool(self, named: str | None, caller: Holder) -> str:
        """A caller that names none means its machine's own."""
        catalog = self._gossiper.roster.catalog
        pool = named or catalog.pool_of(machine_of(caller.name))
        if pool is None or pool not in catalog.live:
            raise NotYetError("that pool has ended, or this gateway has yet to hear of it")
        return pool

    async def _file(self, request: web.Request) -> web.StreamResponse:
        holder = self._caller(request, FRONTS_TOO)
        replica, name = self._replica(request.headers.get(SPEC_HEADER), holder), request.match_info["name"]
        if name not in replica.spec.files:
            raise web.HTTPNotFound(text=f"the cluster has no file {name}")
        if holder.role != "front":
            return web.FileResponse(replica.path(name))
        file, wanted = replica.spec.for_a_front().files.get(name), request.http_range
        for piece in file.pieces if file else ():
            if (piece.start, piece.stop, piece.is_tensor) == (wanted.start, wanted.stop, False):
                return web.Response(body=await asyncio.to_thread(piece.read, replica.path(name)))
        raise UserError("a front is given no weights")

    async def _etcd(self, request: web.Request) -> web.StreamResponse:
        """For coordinators. A worker has no business with etcd."""
        pool = self._pool(request.match_info.get("pool"), self._caller(request, roles=GATEWAYS))
        pool = with_edition(pool, int(request.match_info.get("edition", EDITION)))
        return await self._pass_on(request, self._in_use.connection(), await request.read(), pool)

    async def _member(self, request: web.Request) -> web.StreamResponse:
        """For a gateway that has no member of its own."""
        self._caller(request, roles=GATEWAYS)
        _, connection, member = self._in_use.opened
        if member is None:
            raise EtcdError(NO_MEMBER)
        member.check_open()
        return await self._pass_on(request, connection, await request.read())

    async def _pass_on(
        self, request: web.Request, connection: EtcdConnection, body: bytes, pool: str = ""
    ) -> web.StreamResponse:
        if (call := request.match_info["call"]) != "watch":
            return web.Response(body=await connection.call(call, body, pool))
        response = web.StreamResponse()
        async with aclosing(connection.watch(body, pool)) as events:
            with suppress(aiohttp.ClientError, OSError, EtcdError, UserError, NotYetError):
                await response.prepare(request)
                async for lines in events:
                    self._caller(request)  # It may have been removed since.
                    await response.write(lines)
        return response

    async def _gossip(self, request: web.Request) -> web.Response:
        self._identify(request, roles=GATEWAYS)
        body = await request.clone(client_max_size=MAX_GOSSIP_BYTES).read()
        return _json(await self._gossiper.hear(msgspec.json.decode(body, type=Gossip)))

    async def _readmit(self, request: web.Request) -> web.Response:
        self._caller(request, roles=GATEWAYS)
        if (member := self._in_use.opened.member) is None:
            raise EtcdError(NO_MEMBER)
        return _json(await member.readmit(msgspec.json.decode(await request.read(), type=EtcdRejoin)))


@web.middleware
async def _explain_failures(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except UserError as error:
        return web.Response(status=REFUSED, text=str(error))
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        return web.Response(
            status=400, text=f"the request is malformed, or of another version of Relay: {error}"
        )
    except (NotYetError, EtcdError, OSError) as error:
        return web.Response(status=503, text=str(error))


async def _state_protocols(_: web.Request, response: web.StreamResponse) -> None:
    response.headers[PROTOCOLS_HEADER] = str(SPOKEN)


def _certificate(request: web.Request) -> bytes:
    link = request.get_extra_info("ssl_object")
    if not (certificate := link and link.getpeercert(binary_form=True)):
        raise UserError("this takes a node's certificate")
    return cast(bytes, certificate)


def _json(message: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(message), content_type="application/json")
