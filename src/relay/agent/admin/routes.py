"""The routes under `/admin`, by which an operator reads and changes the cluster.

They are on the control server, for gateways' certificates. A command with --state-dir calls them there, and a
gateway forwards to them what an admin key sends it. A route that changes anything answers only once
`Commands` has confirmed it. Every refusal is the API's own error object.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
from aiohttp import web

from relay.accounts.limiter import Call, Limiter
from relay.accounts.queries import RecordsQuery, Totalling, UsageQuery
from relay.agent.admin.commands import Commands
from relay.agent.admin.config import Config
from relay.agent.admin.draining import Drains
from relay.agent.admin.models import Models
from relay.agent.admin.removal import Removals
from relay.agent.etcd.in_use import EtcdInUse
from relay.agent.host.state_folder import StateFolder
from relay.agent.pools.pool_controller import PoolController
from relay.agent.roster.gossip import Gossiper
from relay.agent.usage.accounts_child import AccountsChild
from relay.agent.usage.front_words import FrontWords
from relay.cluster.keys import key_commands
from relay.cluster.keys.key_commands import CreatedKey, CreateKey, ImportKeys, KeyInfo, RevokeKeys
from relay.cluster.keys.keyring import Keyring, digest_of, id_of, new_key
from relay.cluster.keys.tenants import SetTenant
from relay.cluster.roster import GATEWAY_SUFFIX, Roster, machine_of
from relay.control.changes.commands import NameModel, ServeModel
from relay.control.changes.config import SetConfig
from relay.coordinator.keys.keys_file import KeysFile
from relay.errors import UserError
from relay.gateway.errors import ApiError
from relay.gateway.interface import MAX_ADMIN_BYTES
from relay.transport.tls import Holder

ONLY_ITS_FILE = "This gateway takes only the keys in {}. For this one to work there too, add it to that file."

Body = TypeVar("Body")
Route = Callable[[web.Request], Awaitable[object]]  # It returns what is to be sent as JSON.


class _Node(msgspec.Struct, forbid_unknown_fields=True):
    node: str


class _Removal(_Node):
    force: bool = False


class AdminApi:
    def __init__(
        self,
        folder: StateFolder,
        gossiper: Gossiper,
        own_file: Path | None,
        etcd: EtcdInUse,
        pool_controller: PoolController,
        accounts: AccountsChild,
        limiter: Limiter,
        pause: Callable[[], bool],
        fronts: FrontWords,
    ) -> None:
        self._accounts, self._limiter, self._ask_to_pause = accounts, limiter, pause
        self._commands = Commands(folder, gossiper, etcd)
        self._drains = Drains(self._commands, gossiper, etcd, pool_controller)
        self._models = Models(gossiper, pool_controller, self._commands)
        self._config = Config(gossiper, self._models, pool_controller.files, self._commands)
        self._gossiper, self._own_file, self.fronts = gossiper, own_file, fronts
        self._removals = Removals(self._commands, gossiper, accounts, fronts, self._drains)
        self._importing = asyncio.Lock()  # Or two imports could pass the limit together.

    def routes(self, check_caller: Callable[[web.Request], Holder]) -> list[web.RouteDef]:
        table: list[tuple[str, str, Route]] = [
            ("GET", "keys", self._list_keys),
            ("POST", "keys", self._create_key),
            ("POST", "keys/import", self._import_keys),
            ("POST", "keys/revoke", self._revoke_keys),
            ("DELETE", "keys/{id}", self._revoke_key),
            ("GET", "tenants", self._list_tenants),
            ("POST", "tenants", self._set_tenants),
            ("GET", "models", self._list_models),
            ("GET", "models/{pool}", lambda request: self._models.info(request.match_info["pool"])),
            ("POST", "models", partial(self._change, self._models.add, ServeModel)),
            ("POST", "models/replace", partial(self._change, self._models.replace, ServeModel)),
            ("POST", "models/remove", partial(self._change, self._models.remove, NameModel)),
            ("POST", "models/cancel", partial(self._change, self._models.cancel, NameModel)),
            ("GET", "config", self._list_config),
            ("POST", "config", partial(self._change, self._config.change, SetConfig)),
            ("GET", "usage", partial(self._usage, "usage")),
            ("GET", "usage/report", partial(self._usage, "usage/report")),
            ("GET", "requests", self._requests),
            ("POST", "drain", self._drain),
            ("*", "{rest:.*}", _no_such_route),
        ]
        return [
            *(
                web.route(verb, f"/admin/{path}", _handler(route, check_caller))
                for verb, path, route in table
            ),
            web.post("/remove", _handler(partial(self._remove, check_caller), check_caller)),
            *(
                web.post(f"/{name}", _handler(partial(self._pass_to_accounts, name), check_caller))
                for name in ("usage_logs", "subtotals", "hand-over", "records")
            ),
            web.post("/pause", _handler(self._pause, check_caller)),
            web.post("/fronts", _handler(self._fronts, check_caller)),
            web.post("/limits", _handler(self._limits, check_caller)),
        ]

    async def _list_models(self, _: web.Request) -> object:
        await self._commands.sync()
        return self._models.every_pool()

    async def _change(
        self, change: Callable[[Body], Awaitable[object]], kind: type[Body], request: web.Request
    ) -> object:
        body = await _body(request, kind)
        await self._commands.read()
        return await change(body)

    async def _drain(self, request: web.Request) -> object:
        body = await _body(request, _Node)
        await self._drains.finish(body.node, await self._drains.begin(body.node))
        if body.node.endswith(GATEWAY_SUFFIX):
            await self.fronts.gaps_of([machine_of(body.node)])  # Its front's last reports are on their way.
            await self._accounts.call("hand-over-of", machine_of(body.node))
        return body

    async def _remove(self, caller_of: Callable[[web.Request], Holder], request: web.Request) -> object:
        """Not under `/admin`, since it takes a gateway's certificate, and no key."""
        body, caller = await _body(request, _Removal), machine_of(caller_of(request).name)
        return await self._removals.remove(body.node, caller, force=body.force)

    async def _list_config(self, _: web.Request) -> object:
        await self._commands.sync()
        return self._config.every_setting()

    async def _list_keys(self, _: web.Request) -> object:
        await self._commands.sync()
        return await asyncio.to_thread(key_commands.every_key, self._keys)

    async def _create_key(self, request: web.Request) -> object:
        body, key = await _body(request, CreateKey), new_key()
        await self._commands.read()
        change = key_commands.create(self._keys, body, digest_of(key), _now_ms())
        try:
            await self._commands.confirm(Roster(demands_keys=True), change)
        except ApiError as error:
            raise ApiError(503, error.code, f"the key is withheld, so make another later: {error}") from None
        warning = ONLY_ITS_FILE.format(self._own_file) if self._own_file and not body.admin else None
        return CreatedKey(key, id_of(digest_of(key)), body.tenant, body.admin, warning)

    async def _import_keys(self, request: web.Request) -> object:
        body = await _body(request, ImportKeys)
        async with self._importing:
            await self._commands.read()
            change, counts = await asyncio.to_thread(
                key_commands.import_keys, self._keys, body.keys, _now_ms()
            )
            await self._commands.confirm(Roster(demands_keys=bool(change.shards)), change)
        return counts

    async def _revoke_keys(self, request: web.Request) -> object:
        return await self._revoke(await _body(request, RevokeKeys))

    async def _revoke_key(self, request: web.Request) -> object:
        return (await self._revoke(RevokeKeys(ids=[request.match_info["id"]])))[0]

    async def _revoke(self, body: RevokeKeys) -> list[KeyInfo]:
        """A key that this gateway can name is revoked at once, however far behind the gateway is."""
        is_selection, lack, digests = body.tenant is not None or body.not_in is not None, None, None
        if not is_selection and self._gossiper.demands_keys:
            digests = await asyncio.to_thread(self._select_if_known, body)
        if digests is None:
            lack = await self._commands.try_to_read(surely=is_selection)
            digests = await asyncio.to_thread(self._select_if_known if lack else self._select, body)
        if digests is None or (lack and (body.dry_run or not digests)):
            raise ApiError(503, "not_confirmed", f"nothing has changed: {lack}")
        if not self._gossiper.demands_keys:
            raise UserError(
                "this cluster has never had a key, so it lets anyone in and there is none to revoke"
            )
        keys = self._keys
        if not (body.dry_run and digests):
            change = await asyncio.to_thread(Keyring.of, revoked=digests)
            await self._commands.confirm(keys=change)
            keys = await asyncio.to_thread(keys.merge, change.shards)
        if lack:
            why = f"those that this gateway knows of are revoked, but there may be more: {lack}"
            raise ApiError(503, "not_confirmed", why)
        return await asyncio.to_thread(key_commands.describe, keys, digests)

    def _select(self, body: RevokeKeys) -> set[str]:
        return key_commands.select(
            self._keys, body, lambda: KeysFile(self._own_file).tenants if self._own_file else {}
        )

    def _select_if_known(self, body: RevokeKeys) -> set[str] | None:
        try:
            return self._select(body)
        except key_commands.NoSuchKeyError:
            return None

    async def _list_tenants(self, _: web.Request) -> object:
        await self._commands.sync()
        return await asyncio.to_thread(key_commands.every_tenant, self._keys)

    async def _set_tenants(self, request: web.Request) -> object:
        body = await _body(request, list[SetTenant])
        await self._commands.read()
        change = await asyncio.to_thread(key_commands.set_tenants, self._keys, body, time.time())
        await self._commands.confirm(keys=change)
        keys = await asyncio.to_thread(self._keys.merge, change.shards)
        return [keys.tenant(each.name) for each in body]

    async def _usage(self, name: str, request: web.Request) -> object:
        query = _query(request, UsageQuery)
        await self._commands.sync()
        return await self._accounts.call(name, Totalling(query, await self.fronts.every_gap()))

    async def _requests(self, request: web.Request) -> object:
        return await self._accounts.call("requests", _query(request, RecordsQuery))

    async def _pass_to_accounts(self, name: str, request: web.Request) -> object:
        """This and the rest are for gateways' own use."""
        return await self._accounts.call(name, await _body(request, msgspec.Raw))

    async def _pause(self, _: web.Request) -> object:
        return self._ask_to_pause()

    async def _fronts(self, request: web.Request) -> object:
        return self.fronts.known(await _body(request, list[str]))

    async def _limits(self, request: web.Request) -> object:
        return self._limiter.hear(await _body(request, Call), time.monotonic())

    @property
    def _keys(self) -> Keyring:
        return self._gossiper.keys


def _handler(
    route: Route, check_caller: Callable[[web.Request], object]
) -> Callable[[web.Request], Awaitable[web.Response]]:
    async def handle(request: web.Request) -> web.Response:
        check_caller(request)
        try:
            status, reply = 200, await route(request)
        except (ApiError, UserError) as error:
            refusal = error if isinstance(error, ApiError) else _refusal_for(error)
            status, reply = refusal.status, refusal.body()
        return web.Response(status=status, body=msgspec.json.encode(reply), content_type="application/json")

    return handle


def _refusal_for(error: UserError) -> ApiError:
    if isinstance(error, key_commands.NoSuchKeyError):
        return ApiError(404, "no_such_key", str(error))
    return ApiError(400, "invalid_value", str(error))


async def _no_such_route(request: web.Request) -> object:
    raise ApiError(404, "not_found", f"Not Found: {request.method} {request.path}")


async def _body(request: web.Request, kind: type[Body]) -> Body:
    try:
        return msgspec.json.decode(await request.clone(client_max_size=MAX_ADMIN_BYTES).read(), type=kind)
    except (ValueError, RecursionError) as error:
        raise UserError(f"the request is malformed: {error}") from None


def _query(request: web.Request, kind: type[Body]) -> Body:
    try:
        return msgspec.convert(dict(request.query), kind, strict=False)
    except msgspec.ValidationError as error:
        raise UserError(f"the query is malformed: {error}") from None


def _now_ms() -> int:
    return int(time.time() * 1000)
