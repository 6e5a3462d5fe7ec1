"""Agents' conversations on a simulated cluster, and how much of each later turn was computed."""

from array import array
from collections.abc import Iterator
from dataclasses import dataclass, field
from random import Random
from typing import Any, cast

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.worker.loading import Loaded
from tools.simulator.simulation import Simulation

_POLL_S = 0.2


def hollow(_layers: range, loaded: Loaded) -> Loaded:
    """For `after_loading`. Layers keep their pages' accounts, but do no arithmetic and write no page."""
    layers = cast(Any, loaded.layers)
    layers._run_part = lambda *_: [layers.count]
    layers.cache._take_page = layers.cache.pool.take
    return loaded


@dataclass
class Conversation:
    tenant: str
    text: "array[int]"
    opening: int


@dataclass
class Turns:
    """What some turns cost, in all."""

    input_tokens: int = 0
    new_tokens: int = 0
    computed_rows: int = 0
    first_token_s: list[float] = field(default_factory=list)
    tokens_per_s: list[float] = field(default_factory=list)


@dataclass
class Agents:
    """The largest tenant has half of them. Each tenant's share a system prompt."""

    sim: Simulation
    count: int
    system_tokens: int
    context_tokens: int  # In a first turn, give or take 30% of what follows the system prompt.
    new_tokens: int = 800
    answer_tokens: int = 30
    pause_s: float = 5.0
    are_chats: bool = True  # Otherwise nothing says where their openings end.
    keeps_streams: bool = True  # In `sim.streams`, to be checked.

    def __post_init__(self) -> None:
        self._rng = Random(self.sim.seed)
        systems = [self._drawn(self.system_tokens) for _ in range(8)]
        self.conversations = []
        for number in range(self.count):
            tenant = 0 if number % 2 else self._rng.randrange(1, len(systems))
            own_tokens = int((self.context_tokens - self.system_tokens) * self._rng.uniform(0.7, 1.3))
            opening = (self.system_tokens + min(own_tokens, 100)) * self.are_chats
            self.conversations.append(
                Conversation(str(tenant), systems[tenant] + self._drawn(own_tokens), opening)
            )

    def talk(self, turns: int, begun_over_s: float | None = None) -> Turns:
        """Each has so many more turns, through gateways chosen at random."""
        cost = Turns(computed_rows=-self._rows)
        talks = [self._talk(each, turns, begun_over_s or self.pause_s, cost) for each in self.conversations]
        while talks := [talk for talk in talks if next(talk, False)]:
            self.sim.run_for(_POLL_S)
        self.sim.run_for(1)
        cost.computed_rows += self._rows
        return cost

    def _talk(
        self, conversation: Conversation, turns: int, begun_over_s: float, cost: Turns
    ) -> Iterator[bool]:
        due_s = self.sim.clock.now_s + self._rng.uniform(0, begun_over_s)
        for _ in range(turns):
            while (wait_s := due_s - self.sim.clock.now_s) > _POLL_S:
                yield True
            yield from self._turn(conversation, max(wait_s, 0), cost)
            due_s = self.sim.clock.now_s + self._rng.expovariate(1 / self.pause_s)

    def _turn(self, conversation: Conversation, after_s: float, cost: Turns) -> Iterator[bool]:
        text, sampling = conversation.text, Sampling(self._rng.getrandbits(32))
        text += self._drawn(self.new_tokens)
        limit = self._rng.randint(self.answer_tokens // 2, 3 * self.answer_tokens // 2)
        job = Job(conversation.tenant, tuple(text), limit, sampling, opening=conversation.opening)
        stream = self.sim.submit_job(job, after_s)
        if not self.keeps_streams:
            self.sim.streams.pop()
        while not stream.ended():
            yield True
        assert len(stream.tokens) == limit, stream.failures
        cost.input_tokens, cost.new_tokens = cost.input_tokens + len(text), cost.new_tokens + self.new_tokens
        cost.first_token_s.append(stream.arrivals_s[0] - stream.sent_s)
        cost.tokens_per_s.append((limit - 1) / (stream.arrivals_s[-1] - stream.arrivals_s[0]))
        text.extend(stream.tokens)

    @property
    def _rows(self) -> int:
        return sum(each.tally.prompt_rows - each.tally.cached_rows for each in self.sim.statuses)

    def _drawn(self, tokens: int) -> "array[int]":
        return array("H", self._rng.choices(range(1, self.sim.checkpoint.config.vocabulary), k=tokens))
