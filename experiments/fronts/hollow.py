"""Stand-ins for rings of one stage. They have real leases, links and messages, and no model.

Each stream gets the same token at a steady rate, one to a commit, which is the most work for a gateway.
"""

import asyncio
import secrets
import time
from datetime import timedelta
from pathlib import Path

from relay.agent.state_folder import StateFolder
from relay.control import wire
from relay.control.fingerprint import worker_fingerprint
from relay.control.host import RealHost
from relay.control.membership import Membership
from relay.control.plan import Member, Peer, Plan
from relay.model.checkpoint import open_checkpoint
from relay.processes import LOOPBACK
from relay.ring import messages as ring
from relay.transport.certificates import Authority
from relay.transport.tls import Credentials
from relay.worker.callers import Callers

TOKEN, TOKENS_PER_S = "~", 20
STEPS_A_TOKEN = 4  # A quarter of the streams get one in each step.
COST = ring.Cost(0.001, 1e-6)


class HollowRing:
    def __init__(self, gateway: StateFolder, folder: Path, port: int, fingerprint: str, token: int) -> None:
        name, self._token = f"hollow-{port}", token
        credentials = Credentials(folder / name)
        Authority.load(gateway.node_authority).issue(credentials, name, "worker", timedelta(days=1))
        credentials.registrar_authority.write_bytes(gateway.worker.registrar_authority.read_bytes())
        credentials.gateways_file.write_bytes(gateway.worker.gateways_file.read_bytes())
        self._host = RealHost(credentials, [], listen_at=(LOOPBACK, port))
        peer = Peer(name, secrets.randbits(63), "hollow", f"{LOOPBACK}:{port}")
        self._me = Member(peer, "worker", 0, fingerprint, COST, COST.step_s, 2**36)
        self._callers = Callers(
            self._host, self._me, lambda *_: True, lambda _: False, self._hear, lambda _: None
        )
        self._plan: Plan | None = None
        self._streams: list[dict[tuple[int, int], range]] = [
            {} for _ in range(STEPS_A_TOKEN)
        ]  # Offsets to come.

    async def run(self) -> None:
        await self._host.listen(self._callers.on_frame, self._callers.on_close)
        await (membership := Membership(self._host, self._me, lambda _: None)).join()
        await asyncio.gather(membership.run(), self._keep_stepping())

    def _hear(self, _: wire.Hello, caller: int, message: wire.Message) -> None:
        match message:
            case wire.Ping():
                self._callers.send(caller, message)
            case Plan(stages=[first]) if first.worker == self._me.peer:
                self._plan = message
            case ring.Submit(ticket=ticket):
                self._callers.send(caller, ring.Admission(ticket, "admitted"))
                offsets = range(len(message.committed), message.job.max_tokens)
                self._streams[ticket % STEPS_A_TOKEN][caller, ticket] = offsets
            case ring.Cancel(ticket=ticket):
                self._streams[ticket % STEPS_A_TOKEN].pop((caller, ticket), None)

    async def _keep_stepping(self) -> None:
        began_s, step = time.monotonic(), 0
        while True:
            step += 1
            await asyncio.sleep(max(0, began_s + step / TOKENS_PER_S / STEPS_A_TOKEN - time.monotonic()))
            self._commit(self._streams[step % STEPS_A_TOKEN])
            if step % (2 * STEPS_A_TOKEN) == 0:
                self._callers.heartbeat(time.monotonic())
                self._report(step)

    def _commit(self, streams: dict[tuple[int, int], range]) -> None:
        commits: dict[int, list[ring.Commit]] = {}
        for (caller, ticket), offsets in list(streams.items()):
            commits.setdefault(caller, []).append(ring.Commit(ticket, offsets[0], (self._token,)))
            streams[caller, ticket] = offsets[1:]
            if len(offsets) == 1:
                del streams[caller, ticket]
        for caller, theirs in commits.items():
            self._callers.send(caller, ring.Commits(tuple(theirs)))

    def _report(self, step: int) -> None:
        if plan := self._plan:
            times = {"trip_s": 0.2, "longest_step_s": 0.1, "usual_step_s": 0.03, "loads": (ring.Load(COST),)}
            load = {
                "sequences": sum(map(len, self._streams)),
                "capacity_pages": plan.capacity_pages,
                "spare": 0.9,
            }
            self._callers.tell_gateways(
                ring.RingStatus(plan.ring, plan.generation, answered=step, **times, **load)
            )


async def run_rings(gateway: Path, folder: Path, ports: list[int]) -> None:
    checkpoint = open_checkpoint()
    model = worker_fingerprint(checkpoint), checkpoint.tokenizer().token_to_id(TOKEN)
    await asyncio.gather(*(HollowRing(StateFolder(gateway), folder, port, *model).run() for port in ports))
