"""Works out why this machine's gateway is not serving: by asking it, or from etcd's state if etcd is down."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

import httpx
import msgspec

from relay.agent.etcd.in_use import EtcdInUse
from relay.agent.host.child import Child
from relay.agent.roster.gossip import Gossiper
from relay.cluster.roster import Roster
from relay.control.etcd.bodies import EtcdError, RefusedError
from relay.control.etcd.urls import NO_LOGIN, without_login
from relay.gateway.errors import NOT_SERVING
from relay.gateway.own_key import OwnKey
from relay.gateway.status import Status
from relay.transport.http_client import AsyncClient

EVERY_S, WHILE_SERVING_S = 0.25, 1.0
TIMEOUT_S = 5.0
MAX_ANSWER_CHARS = 200  # Of etcd's, in the terminal.
GRACE_S = 3.0  # Before a member of etcd that is starting is reported as missing.
STARTING = "the gateway is starting"
ABOUT_CONTEXT = "Context: {:,} tokens, for a prompt and its output together."


class Readiness:
    def __init__(
        self,
        url: str,
        gossiper: Gossiper,
        etcd: Child,
        in_use: EtcdInUse,
        tell: Callable[[str], None],
    ) -> None:
        self.problem: str | None = STARTING
        self._url, self._gossiper, self._etcd, self._in_use = url, gossiper, etcd, in_use
        self._tell, self._context = tell, 0
        self._drafters: list[str] = []
        self._operator = OwnKey(url)  # Before the gateway starts, which may have to inherit it.

    async def watch(self) -> None:
        """For ever."""
        began_s = time.monotonic()
        # The API's certificate names the host that its clients use, which we may not.
        async with AsyncClient(auth=self._operator, verify=False, timeout=TIMEOUT_S, trust_env=False) as http:
            while True:
                problem = await self._ask_gateway(http)
                if (
                    problem
                    and time.monotonic() - began_s > GRACE_S
                    and (failure := await self._in_use.failure())
                ):
                    problem = self._about_etcd(failure)
                self.problem = problem
                await asyncio.sleep(EVERY_S if problem else WHILE_SERVING_S)

    async def _ask_gateway(self, http: httpx.AsyncClient) -> str | None:
        try:
            if (response := await http.get(f"{self._url}/health")).is_success:
                if (context := response.json()["max_model_len"]) != self._context:
                    self._context = context
                    with suppress(OSError):  # It holds, and is saved later.
                        self._gossiper.merge(Roster(longest_context=context))
                    self._tell(ABOUT_CONTEXT.format(context))
                if self.problem or not self._drafters:
                    await self._tell_drafters(http)
                return None
            return str(response.json()["error"]["message"]).removeprefix(NOT_SERVING)
        except (httpx.HTTPError, ValueError, LookupError):
            return STARTING

    async def _tell_drafters(self, http: httpx.AsyncClient) -> None:
        with suppress(httpx.HTTPError, msgspec.DecodeError):
            status = msgspec.json.decode((await http.get(f"{self._url}/status?pool=")).content, type=Status)
            for line in status.about_drafters():
                if line not in self._drafters:
                    self._tell(line)
            self._drafters = status.about_drafters()

    def _about_etcd(self, failure: EtcdError) -> str:
        if urls := ",".join(map(without_login, self._in_use.choice.urls)):
            if isinstance(failure, RefusedError):
                answer = " ".join(str(failure).split())[:MAX_ANSWER_CHARS]
                return f"etcd at {urls} refuses Relay, with {answer}. Its JSON gateway must be on. {NO_LOGIN}"
            return f"etcd at {urls} does not answer; check it, and --etcd-tls-dir"
        gateways, silent = self._gossiper.roster.current_gateways, self._gossiper.silent
        if 2 * len(silent) >= len(gateways):
            return (
                f"too few gateways are up to agree on a ring. Start {' or '.join(silent)} again; "
                "or, for one that is gone for good, run `relay remove NODE`"
            )
        peers = ", ".join(each.peer_url.removeprefix("https://") for each in gateways.values())
        return self._etcd.failure or f"etcd is starting, and its members must reach each other at {peers}"
