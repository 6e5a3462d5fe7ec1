"""The drills in virtual time: the production gateway, planner and stages, on the toy with its drafter."""

import itertools
from collections import Counter
from collections.abc import Sequence

from experiments.twins.outcome import Arrivals
from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.testbed.emulator.network import Impairment
from relay.testbed.profile import DEFAULT_PROFILE, load_profile
from relay.testbed.traffic.oracle import Oracle
from relay.testbed.traffic.workload import Request
from tools.simulator import Simulation
from tools.simulator.client import Stream
from tools.simulator.models import toy_checkpoint

POLL_S = 0.05


def toy_cluster(kind: type[Simulation] = Simulation, **settings) -> Simulation:
    profile = load_profile(DEFAULT_PROFILE)
    return kind(checkpoint=toy_checkpoint(), profile=profile, poison=False, capacity_pages=75_000, **settings)


class VirtualRig:
    """Implements `Rig`. It keeps as many streams in flight as there are requests."""

    def __init__(self, sim: Simulation, requests: Sequence[Request]) -> None:
        self.sim = sim
        self._tokenizer = sim.checkpoint.tokenizer()
        self._laps = ((request, lap) for lap in itertools.count() for request in requests)
        self._sent: list[tuple[Request, Stream]] = []
        self._open = [self._send(after_s=request.at) for request in requests]
        self._cuts: dict[str, list] = {}
        self._top_up()

    @property
    def now_s(self) -> float:
        return self.sim.clock.now_s

    def counts(self) -> Counter[str]:
        """Placements by their purpose, and how often a stage lacked rows that the first stage had."""
        rebuilds = Counter(rebuilds=sum(status.tally.rebuilds for status in self.sim.statuses))
        return sum((gateway.placer.admissions for gateway in self.sim.every_gateway), rebuilds)

    def streams(self, oracle: Oracle) -> list[Arrivals]:
        """Checks them too, as far as they have come."""
        for request, stream in self._sent:
            assert stream.tokens == oracle.expected(request).token_ids[: len(stream.tokens)], request.id
        return [self._arrivals(stream) for _, stream in self._sent]

    def _arrivals(self, stream: Stream) -> Arrivals:
        """An empty chunk at the end, so that a stream which never came back shows its gap."""
        still_open = [(self.now_s, 0)] if stream.tokens and not stream.ended() else []
        return [(at_s, 1) for at_s in stream.arrivals_s] + still_open

    def _send(self, after_s: float = 0) -> Stream:
        request, lap = next(self._laps)
        prompt = tuple(self._tokenizer.encode(request.prompt).ids)
        sampling = Sampling(request.seed, request.temperature, request.top_p)
        job = Job(f"{request.tenant}@{lap}", prompt, request.max_tokens, sampling)
        self._sent.append((request, self.sim.submit_job(job, after_s)))
        return self._sent[-1][1]

    def _top_up(self) -> None:
        self._open = [self._send() if stream.ended() else stream for stream in self._open]
        self.sim.clock.after(POLL_S, self._top_up)

    def wait(self, duration_s: float) -> None:
        self.sim.run_for(duration_s)

    def stages(self) -> dict[tuple[int, int], tuple[str, str, int]]:
        return {
            (ring, stage): (spec.worker.name, spec.worker.site, spec.worker.incarnation)
            for ring, plan in self.sim.plans.items()
            for stage, spec in enumerate(plan.stages)
        }

    def workers(self) -> list[str]:
        return list(self.sim.workers)

    def is_whole(self) -> bool:
        living = all(
            self.sim.workers[name].membership.member.peer.incarnation == n
            for name, _, n in self.stages().values()
        )
        return living and self.sim.is_whole

    def stop(self, name: str) -> None:
        self.sim.crash(name)

    def drain(self, name: str) -> None:
        self.sim.drain(name)
        self.sim.run_until(lambda: not self.sim.workers[name].process.alive)

    def pause(self, name: str) -> None:
        self.sim.workers[name].process.pause()

    def hang(self, name: str) -> None:
        self.sim.workers[name].engine.stall(3600)

    def cut(self, name: str, *, outward: bool, inward: bool) -> None:
        self._cuts[name] = [(name, None)] * outward + [(None, name)] * inward
        self.sim.network.cut(self._cuts[name])

    def impair(self, name: str, *, delay_ms: float = 0, loss_percent: float = 0) -> None:
        self.sim.network.impairments[name] = Impairment(delay_ms / 1000, loss_percent / 100)

    def resume(self, name: str) -> None:
        self.sim.network.impairments.pop(name, None)
        if name in self._cuts:
            self.sim.network.mend(self._cuts.pop(name))
        self.sim.workers[name].process.resume()
        self.sim.restart(name)

    def set_loss(self, source: str | None, target: str | None, percent: float) -> None:
        if 0 < percent < 100:
            raise NotImplementedError("the simulator has no packets, and so no parity")
        directions = self.sim.between_cities(source, target)
        (self.sim.network.cut if percent else self.sim.network.mend)(directions)

    def set_etcd(self, *, up: bool) -> None:
        (self.sim.etcd.start if up else self.sim.etcd.stop)()
