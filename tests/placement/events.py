"""Drives a `Placer` from a table of events, with no cluster. Each line is `EVENT -> WHAT FOLLOWS`.

A request's tenant is its name without the digits. A ring's window holds one prompt of the usual length.
Unless it is told otherwise, a ring answers at every heartbeat, and says that all it has been sent is queued.
"""

import string

from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.cluster.plan import Peer, Plan, StageSpec
from relay.placement.placements import Effect, Send
from relay.placement.placer import Placer
from relay.placement.record import Record
from relay.placement.router import Route
from relay.placement.terms import Terms
from relay.placement.timing import HEARTBEAT_S, Timing
from relay.ring.messages import Admission, Commit, Commits, Cost, Job, Queued, Submit

COST, USUAL_TOKENS, PAGES = Cost(0, 0.005), 250, 10_000


class Table:
    def __init__(self, rings: int = 1, context: int = 2**31, **timing: float) -> None:
        self.placer, self.now_s = Placer(Timing(**timing), context), 100.0
        self._names: dict[Record, str] = {}
        self._told: dict[Record, str] = {}
        self._tickets: dict[int, str] = {}
        self._silent: set[int] = set()
        self._seen: list[str] = []
        self._version = 0
        for ring in range(rings):
            self.mend(str(ring))
        self.wait("0.3")

    def play(self, text: str) -> None:
        for line in filter(None, (line.partition("#")[0].strip() for line in text.splitlines())):
            event, _, expected = line.partition("->")
            verb, subject, *options = event.split()
            self._seen = []
            getattr(self, verb)(subject, **{k: int(v) for k, v in (each.split("=") for each in options)})
            assert ", ".join(self._seen) == expected.strip(), f"{line}: saw {self._seen}"

    def ask(
        self,
        name: str,
        tokens: int = USUAL_TOKENS,
        text: int = 0,
        resumed: int = 0,
        home: int | None = None,
        request: int = 0,
        carried: int = 0,
        **job,
    ) -> None:
        prompt = (text or 1000 + len(self._names),) * tokens
        asked = Job(name.rstrip(string.digits), prompt, 1000, Sampling(len(self._names)), **job)
        route = Route(asked, {} if home is None else {home: tokens})
        terms = Terms(request=str(request or ""))
        if carried:  # Its prefill had begun at another coordinator. It was running there if it has tokens.
            terms = terms._replace(queued_s=None, was_queued=True, is_accepted=True, was_running=resumed > 0)
        record, effects = self.placer.start(asked, [1] * resumed, self.now_s, terms, route)
        self._names[record] = name
        self._note(effects)

    def hang_up(self, name: str) -> None:
        self._note(self.placer.cancel(self._record(name), self.now_s))

    def begin(self, name: str) -> None:
        self._answer(name, "admitted")
        self._answer(name, "begun")

    def no_pages(self, name: str) -> None:
        self._answer(name, "full")

    def out_of_room(self, name: str) -> None:
        self._answer(name, "out_of_room")

    def token(self, name: str, count: int = 1) -> None:
        (placement,) = (record := self._record(name)).placements
        if not placement.is_admitted:
            self._answer(name, "admitted")
        commits = Commits((Commit(placement.ticket, len(record.tokens), (1,) * count),))
        self._note(self.placer.receive(placement.ring.first_stage, commits, self.now_s))

    def silence(self, ring: str) -> None:
        self._silent.add(int(ring))

    def mend(self, ring: str, pages: int = PAGES) -> None:
        self._version += 1
        self._silent.discard(int(ring))
        stage = StageSpec(Peer(ring, self._version, "", ""), 0, 1, COST)
        plan = Plan(int(ring), self._version, self._version, (stage,), pages)
        self._note(self.placer.on_plans([plan], self.now_s))

    def wait(self, seconds: str) -> None:
        for _ in range(round(float(seconds) / HEARTBEAT_S)):
            self.now_s += HEARTBEAT_S
            for ring in self.placer.monitor.rings.values():
                status = replace(ring.status, answered=ring.status.answered + 1, trip_s=0.1)
                for message in (
                    () if ring.number in self._silent else (status, Queued(tuple(ring.placements)))
                ):
                    self._note(self.placer.receive(ring.first_stage, message, self.now_s))
                ring.look(self.now_s)
            self._note(self.placer.tick(self.now_s))

    def _record(self, name: str) -> Record:
        return next(record for record, each in self._names.items() if each == name)

    def _answer(self, name: str, outcome) -> None:
        (placement,) = self._record(name).placements
        self._note(
            self.placer.receive(placement.ring.first_stage, Admission(placement.ticket, outcome), self.now_s)
        )

    def _note(self, effects: list[Effect]) -> None:
        for ring in self.placer.monitor.rings.values():
            self._tickets |= {ticket: self._names[each.record] for ticket, each in ring.placements.items()}
        for effect in effects:
            if isinstance(effect, Send):
                verb = "to" if isinstance(effect.message, Submit) else "off"
                self._seen.append(f"{self._tickets[effect.message.ticket]} {verb} {effect.worker.name}")
            elif self._told.get(effect.record) != (news := effect.record.failure or "200"):
                self._told[effect.record] = news
                self._seen.append(f"{self._names[effect.record]} {news}")
