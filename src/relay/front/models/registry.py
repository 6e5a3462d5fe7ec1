"""Loads and closes the models of a front's node config as they come and go, and gives each request its own.

What must always hold: a request gets the spec that the node config then names, if need be after waiting for
it, and no spec is closed under a request.
"""

import asyncio
import time
from collections.abc import Callable

import structlog

from relay.control.node_config import NodeConfig, NodeConfigFile
from relay.errors import UserError
from relay.front.body.addressee import Addressee, guessed_model
from relay.front.coordinators import Coordinators
from relay.front.models.open_model import OpenModel
from relay.front.monitoring.request_metrics import FrontMetrics
from relay.front.request.fingerprints import without_cut
from relay.front.request.parsed_request import DirectReply, ParsedRequest
from relay.front.request.preprocessor import Preprocessor
from relay.front.streams.absences import Absences
from relay.front.streams.dispatcher import NO_COORDINATOR
from relay.gateway.errors import model_not_found, not_serving
from relay.gateway.interface import DRAINING, Problem
from relay.placement.timing import HEARTBEAT_S
from relay.transport.backoff import Backoff

FIRST_PAUSE_S, LONGEST_PAUSE_S = 2.0, 60.0  # After a model has failed to load.
NOT_LOADED = "this front has not loaded the model; its log may say why"
REFUSED = "Relay refuses this model as it was stored; `relay status` says why"

log = structlog.get_logger()


class Models:
    def __init__(
        self,
        node_config: NodeConfigFile,
        open_preprocessor: Callable[[str], Preprocessor],
        coordinators: Coordinators,
        metrics: FrontMetrics,
    ) -> None:
        """A spec goes by the path of its replica, which is what `open_preprocessor` is given."""
        self._latest_node_config, self._open_preprocessor = node_config, open_preprocessor
        self.coordinators, self.metrics = coordinators, metrics
        self._node_config, self._absences = NodeConfig(), Absences()
        # By the model's name. The first is for a request that gives none.
        self._replicas: dict[str, str] = {}
        self._named_s: dict[str, float] = {}  # By replica.
        self._open: dict[str, OpenModel] = {}
        self._keepers: dict[str, asyncio.Task[None]] = {}

    async def run(self) -> None:
        """For ever."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                self._look()
                for replica in dict.fromkeys(pool.replica for pool in self._node_config.pools):
                    if replica not in self._keepers:
                        self._keepers[replica] = tasks.create_task(self._keep(replica))
                await asyncio.sleep(HEARTBEAT_S)

    def _look(self) -> None:
        if (as_of_s := self._latest_node_config.as_of_s()) != self._absences.as_of_s:
            self._latest_node_config.look_again()
        node_config = self._latest_node_config()
        if node_config.pools and node_config is not self._node_config:  # A damaged one has no pools.
            self._follow(node_config)
        self._absences.observe(as_of_s, time.time(), is_in_touch=self.first_that_is_up is not None)
        self.coordinators.front.is_config_in_doubt = self._absences.is_config_in_doubt(time.time())
        self.coordinators.front.is_config_stale = self._absences.is_config_stale

    def _follow(self, node_config: NodeConfig) -> None:
        self._node_config = node_config
        self._replicas = {name: pool.replica for pool in node_config.pools for name in pool.names}
        self._named_s = {each: self._named_s.get(each, time.monotonic()) for each in self._replicas.values()}
        for pool in node_config.pools:
            if pool.names:
                self.metrics.of(pool.names[0])
        self.coordinators.follow(node_config, {replica: model.spec for replica, model in self._open.items()})

    def _is_wanted(self, replica: str) -> bool:
        return any(pool.replica == replica for pool in self._node_config.pools)

    async def _keep(self, replica: str) -> None:
        """One that is outdated is opened afresh, so that no request sees its fingerprint change."""
        async with asyncio.TaskGroup() as outdated:
            while model := await self._load(replica):
                if last := self._open.get(replica):
                    outdated.create_task(_close_when_idle(last))
                self._open[replica] = model
                self._follow(self._node_config)
                log.info("model loaded", model=model.facts.name)
                while self._is_of_use(replica, model):  # noqa: ASYNC110
                    await asyncio.sleep(FIRST_PAUSE_S)
            if last := self._open.pop(replica, None):
                await _close_when_idle(last)
        del self._keepers[replica]

    def _is_of_use(self, replica: str, model: OpenModel) -> bool:
        return not (self.coordinators.is_outdated(model.spec) if self._is_wanted(replica) else model.is_idle)

    async def _load(self, replica: str) -> OpenModel | None:
        """Tries for as long as it is in the node config."""
        backoff = Backoff(FIRST_PAUSE_S, LONGEST_PAUSE_S)
        while self._is_wanted(replica):
            try:
                preprocessor = self._open_preprocessor(replica)
                return OpenModel(await preprocessor.loaded(), preprocessor, self.coordinators, self.metrics)
            except (UserError, OSError) as error:
                log.warning(
                    "model not loaded", notice=f"The front cannot load a model, and will try again: {error}"
                )
            await backoff.wait()
        return None

    @property
    def longest_context(self) -> int:
        return max((model.facts.context for model in self._open.values()), default=0)

    @property
    def first_that_is_up(self) -> str | None:
        models = ((name, self._open.get(replica)) for name, replica in self._replicas.items())
        return next((name for name, model in models if model and self.coordinators.is_up(model.spec)), None)

    async def listed(self) -> list[OpenModel]:
        """Those that have names, but for any that cannot be loaded."""
        await self._until(lambda: [each for each in self._named_s if each not in self._open])
        models = [self._open[replica] for replica in self._named_s if replica in self._open]
        return models or [await self.named(None)]

    async def named(self, name: str | None) -> OpenModel:
        """Raises ApiError."""
        await self._until_informed()
        await self._until(lambda: [] if self._is_ready(replica := self._replica_of(name)) else [replica])
        if self._is_ready(replica := self._replica_of(name)):
            return self._open[replica]
        problem = Problem(NO_COORDINATOR if replica in self._open else NOT_LOADED)
        raise not_serving(DRAINING if self.coordinators.out_of_time.is_set() else problem, to_operator=False)

    def _replica_of(self, name: str | None) -> str:
        if not self._replicas:
            raise not_serving(Problem("this cluster has no model just now"), to_operator=False)
        if name is not None and name not in self._replicas:
            names = dict.fromkeys(pool.names[0] for pool in self._node_config.pools if pool.names)
            raise model_not_found(names)
        return next(iter(self._named_s)) if name is None else self._replicas[name]

    def _is_ready(self, replica: str) -> bool:
        """Its replies carry its fingerprint, part of which comes from a coordinator."""
        return replica in self._open and self._open[replica].spec.is_settled

    async def _until_informed(self) -> None:
        while self._absences.may_have_missed_node_config(time.time()):  # noqa: ASYNC110
            await asyncio.sleep(HEARTBEAT_S)

    async def _until(self, awaited: Callable[[], list[str]]) -> None:
        """Each replica is awaited for `--stall-s` from when it was given a name."""
        while not self.coordinators.out_of_time.is_set() and any(  # noqa: ASYNC110
            time.monotonic() < self._named_s[each] + self._node_config.settings.stall_s for each in awaited()
        ):
            await asyncio.sleep(HEARTBEAT_S)

    async def choose(self, addressee: Addressee) -> OpenModel:
        """With one model, the route decides what to make of another name. Raises ApiError."""
        if addressee.system_fingerprint and (
            model := self._to_resume(addressee.model, addressee.system_fingerprint)
        ):
            return model
        wanted = addressee.model or next(iter(self._node_config.names), None)
        if wanted in self._node_config.names and wanted not in self._replicas:
            is_refused = any(wanted in pool.refusals for pool in self._node_config.pools)
            raise not_serving(Problem(REFUSED if is_refused else NOT_LOADED), to_operator=False)
        return await self.named(addressee.model if len(self._named_s) > 1 else None)

    def _to_resume(self, name: str | None, fingerprint: str) -> OpenModel | None:
        """The spec that a stream began on, even if that is retiring.

        Of several, one that is up is preferred, then the longest context, and then the name.
        """
        found = []
        pools = self._node_config.pools
        for pool in sorted(pools, key=lambda each: (name not in each.names, not each.names)):
            may_serve = name in (None, *pool.names) if pool.names else pool.machines > 0 and not pool.refusals
            if may_serve and self._is_ready(pool.replica):
                model = self._open[pool.replica]
                if model.facts.system_fingerprint == without_cut(fingerprint):
                    found.append(model)
        if len(found) > 1:
            found.sort(key=lambda model: (not self.coordinators.is_up(model.spec), -model.admissions.context))
        return next(iter(found), None)

    async def prepare(
        self, route: str, tenant: str | None, content: bytearray
    ) -> tuple[OpenModel, ParsedRequest | DirectReply]:
        """By the helpers of the model that the body is for. Raises ApiError."""
        await self._until_informed()
        guess, lacks_one = None, not all(map(self._replicas.__contains__, self._node_config.names))
        if len(self._keepers) > 1 or lacks_one or not all(map(self._is_ready, self._named_s)):
            guess = Addressee(name if (name := guessed_model(content)) in self._replicas else None)
        model = await self.choose(guess or Addressee())
        if isinstance(parsed := await model.prepare(route, tenant, content, guess), Addressee):
            model = await self.choose(parsed)
            is_resumed_there = without_cut(parsed.system_fingerprint or "") == model.facts.system_fingerprint
            alias = parsed.model if is_resumed_there else None
            parsed = await model.prepare(route, tenant, content, alias=alias)
        assert not isinstance(parsed, Addressee)
        return model, parsed


async def _close_when_idle(model: OpenModel) -> None:
    while not model.is_idle:  # noqa: ASYNC110
        await asyncio.sleep(FIRST_PAUSE_S)
    model.close()
    log.info("model closed", model=model.facts.name)
