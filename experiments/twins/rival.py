"""The design that lost: one ring, in which every batch goes to both twins of the next stage.

A stage takes whichever copy comes first, and the fence drops the other. So the loss of a later stage
leaves no gap at all. But the first stage's drafts depend on when verdicts reach it, so its twin would send
other windows, and cannot simply do the same work. Its loss is an ordinary failover.

It runs in the simulator only, on the production stages: `python -m experiments.twins --virtual --rival`.
"""

from functools import partial

from relay.ring.interface import Effect, Forward
from relay.ring.messages import Batch, Verdicts
from relay.worker.assignment import Assignment, Shard
from tools.simulator import Simulation
from tools.simulator.nodes import Worker


class Duplicating(Simulation):
    """The spare in each later stage's city becomes its twin, unknown to the planner."""

    def __post_init__(self) -> None:
        super().__post_init__()
        plan = self.plans[0]
        assigned = [self.workers[spec.worker.name] for spec in plan.stages]
        self._pairs = [[worker] for worker in assigned]
        self._arrivals_s: dict[tuple[Worker, Worker], float] = {}
        self._serials: dict[Worker, int] = {}
        for stage, spec in list(enumerate(plan.stages))[1:]:
            twin = next(w for w in self.workers.values() if w.process.site == spec.home and w not in assigned)
            twin.engine.assign(Assignment(plan, stage), Shard(spec.layers, plan.capacity_pages))
            self._pairs[stage].append(twin)
        for stage, pair in enumerate(self._pairs):
            for worker in pair:
                worker.engine._perform = partial(self._perform, worker, stage, worker.engine._perform)
        self.etcd.stop()  # Like the winner, it must do without.

    def _perform(self, sender: Worker, stage: int, perform_others, effects: list[Effect]) -> None:
        perform_others([effect for effect in effects if not isinstance(effect, Forward)])
        for message in (effect.message for effect in effects if isinstance(effect, Forward)):
            for receiver in self._pairs[(stage + 1) % len(self._pairs)]:
                payload = message.states if isinstance(message, Batch) else message.feedback
                at_s = self.network.arrival_s(sender.process, receiver.process, len(payload))
                at_s = self._arrivals_s[sender, receiver] = max(
                    at_s, self._arrivals_s.get((sender, receiver), 0)
                )
                receiver.process.at(at_s, partial(self._arrive, receiver, message))

    def _arrive(self, receiver: Worker, message: Batch | Verdicts) -> None:
        if message.serial > self._serials.get(receiver, 0):
            self._serials[receiver] = message.serial
            receiver.engine.deliver(message, source=0)
