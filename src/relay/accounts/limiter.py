"""Decides, for all coordinators, whether a tenant may start a request, and how fast it goes. No I/O.

What must always hold: a limit is looked up as it is applied, and a stream counts once, whichever coordinators
have it. Coordinators name their streams and give whole counts, so a repeat does no harm. They call twice a
second, say all that they have open to a limiter that is new, and remember tenants' debts and last minutes. So
one that starts empty is soon right.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from msgspec import Struct

from relay.cluster.keys.tenants import Tenant

BURST_S = 10.0  # A tenant saves up this long's tokens at most.
MINUTES_SHARE = 1.05  # A request starts only if it and the last minute are within so many times the limit.
PACED_SHARE = 1.2  # Its open streams slow down as what it was sent in the last minute nears this.
PACED_OVER_S = 3.0  # At their pace, they would take this long to get there. Coordinators ask much more often.
SLOWEST_PER_S = 1.0  # No stream stops.
SLICE_S = 2  # A minute is handed on in slices of this length, each as if it were all sent at its end.
FORGET_S = 2.0  # A coordinator that is silent so long has lost its streams, or its fronts have moved them.
# A request with no stream is remembered this long, since one may be on its way to a coordinator.
KEPT_S = 20.0
RETRY_WITHIN_S = 5.0  # A refused resume keeps its turn this long past the time that it was told to wait.
SWEEP_EVERY_S = 1.0
TICK_S = 0.25
_AWAITED = ""  # In a coordinator's place, for a choice that has yet to reach one.


class Use(Struct, frozen=True, array_like=True, gc=False):
    """What one coordinator knows of one stream."""

    tenant: str
    serial: str  # Of its request.
    choice: int
    prompt_tokens: int  # Of the whole request.
    output_tokens: int | None  # None until a ring has accepted it.
    reserved_tokens: int | None  # Its output counts as at least so many. None once it has ended.
    paid_tokens: int | None = None  # Of its output, under this limiter or an earlier. None if it is new.
    choices: int = 1
    ticket: int = 0  # Its front's. A try with a lower one has been given up.
    sent_tokens: int | None = None  # Of its output, those that its pace has let through.
    is_resume: bool = False

    @property
    def starting_cost(self) -> int:
        """Of a claim's whole request: its prompts, and what each choice has resumed or reserves."""
        return self.prompt_tokens + self.choices * (self.reserved_tokens or 0)

    def can_never_start(self, tokens_per_minute: int | None) -> bool:
        return not self.is_resume and self.starting_cost > (tokens_per_minute or math.inf)


class Call(Struct, frozen=True):
    coordinator: str
    uses: list[Use]  # Those that have ended, are new here or have got much further...
    is_whole: bool  # ...and with this, all that are open.
    claims: list[Use] = []  # Each gets a `Denial`, or None.
    balances: dict[str, float] | None = {}  # As an earlier limiter had them. None if they are left out.
    slack_s: float = 0  # Its calls have been slow, so its next may be this much later.
    minutes: dict[str, list[int]] = {}  # As in `Load`, for a limiter that may be new.


class Denial(Struct, frozen=True):
    tenant: Tenant
    limit: Literal["requests", "tokens"]  # OpenAI's words. The first is that on streams.
    streams_left: int
    tokens_left: int
    wait_s: float  # Until it has the tokens for this request.
    full_s: float  # Until it has saved up all that it may.


class Load(Struct, frozen=True, array_like=True):
    """Of a tenant that has a limit on tokens."""

    minute: list[int]  # What it was sent in each slice of the last, from now backwards.
    streams: int

    def pace(self, limit: int) -> float:
        """The tokens a second that each stream may be sent."""
        each = (PACED_SHARE * limit - sum(self.minute)) / max(self.streams, 1)
        return max(each / PACED_OVER_S, SLOWEST_PER_S)


class Ruling(Struct, frozen=True):
    # None if this coordinator must first tell all its streams and balances.
    denials: list[Denial | None] | None
    balances: dict[str, float]  # Of the call's tenants, were all that is only reserved refunded.
    loads: dict[str, Load] = {}  # Of the same.


class _Balance(NamedTuple):
    tokens: float
    at_s: float
    per_s: float


class _Turn(NamedTuple):
    """The room kept in a tenant's minute for a refused resume, or smaller requests would starve it."""

    tokens: int = 0
    until_s: float = -math.inf


class _Minute:
    """What a tenant has been charged in the last."""

    def __init__(self, slices: Sequence[int] = (), now_s: float = 0) -> None:
        self.tokens = sum(slices)
        charges = [(now_s - age * SLICE_S, tokens) for age, tokens in enumerate(slices) if tokens]
        self._charges = deque(reversed(charges))  # Those of one second are joined, at the time of the last.

    def add(self, tokens: int, now_s: float) -> None:
        self.tokens += tokens
        if self._charges and int(self._charges[-1][0]) == int(now_s):
            tokens += self._charges.pop()[1]
        self._charges.append((now_s, tokens))

    def take_back(self, tokens: int, charged_s: float, now_s: float) -> None:
        """The refund leaves the minute with its charge. If it stayed longer, it would hide later charges."""
        if charged_s <= now_s - 60:
            return
        for index, (at_s, charge) in enumerate(self._charges):
            if at_s >= charged_s:
                self._charges[index] = at_s, charge - tokens
                self.tokens -= tokens
                return

    def expire(self, now_s: float) -> bool:
        """Returns whether any charge is left."""
        while self._charges and self._charges[0][0] <= now_s - 60:
            self.tokens -= self._charges.popleft()[1]
        return bool(self._charges)

    def slices(self, now_s: float) -> list[int]:
        if not self.expire(now_s):
            return []
        slices = [0] * (1 + int(now_s - self._charges[0][0]) // SLICE_S)
        for at_s, tokens in self._charges:
            slices[int(now_s - at_s) // SLICE_S] += tokens
        return slices

    def wait_s(self, most: float, now_s: float) -> float:
        """Until it has so many at most."""
        self.expire(now_s)
        tokens, until_s = self.tokens, now_s
        for at_s, charge in self._charges:
            if tokens <= most:
                break
            tokens, until_s = tokens - charge, at_s + 60
        return until_s - now_s


@dataclass(slots=True, eq=False)
class _Request:
    tenant: str
    serial: str
    since_s: float
    ended_s: float = 0  # When a coordinator last let a stream of it go.
    tickets: dict[int, int] = field(default_factory=dict)  # By choice, the latest.
    passes: int = 0  # Claims that its own debt may yet not refuse.
    prompt_tokens: int = 0
    outputs: dict[int, int] = field(default_factory=dict)  # By choice, once it is accepted.
    reserved: dict[int, dict[str, int]] = field(default_factory=dict)  # By open choice and coordinator.
    sent: dict[int, int] = field(default_factory=dict)  # By choice, as in `Use`.
    # These four are as its tenant's sums have them.
    streams: int = 0
    charged: int = 0
    refundable: int = 0
    unsent: int = 0

    @property
    def used(self) -> int:
        return self.prompt_tokens + sum(self.outputs.values()) if self.outputs else 0

    @property
    def counted(self) -> dict[int, int]:
        """Each choice's output, with what it has reserved."""
        most = {
            choice: max(self.outputs.get(choice, 0), *by.values()) for choice, by in self.reserved.items()
        }
        return self.outputs | most

    def release(self, choice: int, coordinator: str) -> None:
        by_coordinator = self.reserved.get(choice, {})
        if by_coordinator.pop(coordinator, None) is not None and not by_coordinator:
            del self.reserved[choice]

    def await_no_more(self) -> None:
        for choice in list(self.reserved):
            self.release(choice, _AWAITED)


class Limiter:
    def __init__(self, look_up: Callable[[str], Tenant]) -> None:
        self._look_up = look_up
        self._requests: dict[tuple[str, str], _Request] = {}  # By tenant and serial.
        self._lost_s: dict[str, float] = {}  # When each coordinator will have been silent for too long.
        # Each coordinator's open choices.
        self._held: dict[str, set[tuple[_Request, int]]] = defaultdict(set)
        self._recent: set[_Request] = set()  # Those that await a choice, or may be over.
        self._streams, self._refundable = Counter[str](), Counter[str]()
        self._balances: dict[str, _Balance] = {}  # Of the tenants that have less than they may save up.
        self._minutes = defaultdict[str, _Minute](_Minute)
        self._sent = defaultdict[str, _Minute](_Minute)  # The same tokens, each by when it was sent.
        self._turns: dict[str, _Turn] = {}
        self._swept_s, self._tick_due_s = -math.inf, math.inf

    def tick(self, now_s: float) -> None:
        """Every `TICK_S`. While it is late we have not been listening, so no coordinator is silent."""
        self._excuse_silence(now_s)
        self._tick_due_s = now_s + TICK_S

    def _excuse_silence(self, now_s: float) -> None:
        if (late_s := now_s - self._tick_due_s) > 0:
            self._lost_s = {coordinator: at_s + late_s for coordinator, at_s in self._lost_s.items()}
            self._tick_due_s = now_s

    def hear(self, call: Call, now_s: float) -> Ruling:
        self._sweep(now_s)
        is_first = call.coordinator not in self._lost_s
        self._lost_s[call.coordinator] = now_s + FORGET_S + call.slack_s
        self._adopt(call.balances or {}, now_s)
        self._take_over(call, now_s)
        before = self._held.pop(call.coordinator, set()) if call.is_whole else set()
        for request in {self._note(call.coordinator, use, now_s) for use in call.uses}:
            self._charge(request, now_s)
        self._release(call.coordinator, before - self._held[call.coordinator], now_s)
        if is_first and not (call.is_whole and call.balances is not None):
            return Ruling(None, {})
        denials = [self._judge(call.coordinator, claim, now_s) for claim in call.claims]
        names = {use.tenant for use in (*call.uses, *call.claims)}
        balances = {name: self._unreserved(name, now_s) for name in names & self._balances.keys()}
        limited = (name for name in names if self._look_up(name).tokens_per_minute)
        loads = {name: Load(self._sent[name].slices(now_s), self._streams[name]) for name in limited}
        return Ruling(denials, balances, loads)

    def _adopt(self, balances: Mapping[str, float], now_s: float) -> None:
        """No refund can lift a tenant above what another limiter has said, so the lower is right."""
        for name, tokens in balances.items():
            self._spend(name, max(self._unreserved(name, now_s) - tokens, 0), now_s)

    def _take_over(self, call: Call, now_s: float) -> None:
        """If this was the rate limiter before, another has since charged for the requests that it lost."""
        for name, slices in call.minutes.items():  # Of two accounts of one minute, the greater lacks less.
            if sum(slices) >= sum(self._sent[name].slices(now_s)):
                self._sent[name] = _Minute(slices, now_s)
        for key in ((use.tenant, use.serial) for use in call.uses if use.tenant in call.minutes):
            if (request := self._requests.get(key)) and not request.reserved:
                self._recent.discard(self._requests.pop(key))

    def follow(self, ruling: Ruling, now_s: float) -> None:
        """Remember what another limiter has said."""
        self._adopt(ruling.balances, now_s)
        self._sent.update({name: _Minute(load.minute, now_s) for name, load in ruling.loads.items()})

    @property
    def has_minutes(self) -> bool:
        return bool(self._sent)

    def minutes(self, now_s: float) -> dict[str, list[int]]:
        return {name: each.slices(now_s) for name, each in self._sent.items()}

    def balances(self, now_s: float) -> dict[str, float]:
        self._sweep(now_s)
        return {name: self._unreserved(name, now_s) for name in self._balances}

    def _note(self, coordinator: str, use: Use, now_s: float) -> _Request:
        if (request := self._requests.get(name := (use.tenant, use.serial))) is None:
            request = self._requests[name] = _Request(*name, now_s)
            request.charged = 0 if use.paid_tokens is None else use.prompt_tokens
        outputs, choice = request.outputs, use.choice
        if use.paid_tokens is not None and choice not in outputs and choice not in request.reserved:
            outputs[choice] = use.paid_tokens
            request.charged += use.paid_tokens
            request.unsent += 0 if use.sent_tokens is None else max(use.paid_tokens - use.sent_tokens, 0)
        request.prompt_tokens = max(request.prompt_tokens, use.prompt_tokens)
        if use.output_tokens is not None:
            outputs[choice] = max(outputs.get(choice, 0), use.output_tokens)
        if use.sent_tokens is not None:
            request.sent[choice] = max(request.sent.get(choice, 0), use.sent_tokens)
        if use.ticket < request.tickets.setdefault(choice, use.ticket):
            return request
        # It has been carried, perhaps from a coordinator that is lost.
        if use.ticket > request.tickets[choice]:
            request.tickets[choice] = use.ticket
            for other in request.reserved.pop(choice, ()):
                self._held.get(other, set()).discard((request, choice))
        request.release(choice, _AWAITED)
        if use.reserved_tokens is None:
            request.release(choice, coordinator)
            request.await_no_more()
            self._held[coordinator].discard((request, choice))
            self._recent.add(request)
            request.ended_s = now_s
        else:
            self._held[coordinator].add((request, choice))
            request.reserved.setdefault(choice, {})[coordinator] = use.reserved_tokens
        return request

    def _release(self, coordinator: str, choices: set[tuple[_Request, int]], now_s: float) -> None:
        for request, choice in choices:
            request.release(choice, coordinator)
            self._charge(request, now_s)
            self._recent.add(request)
            request.ended_s = now_s

    def _charge(self, request: _Request, now_s: float) -> None:
        name, counted, streams = request.tenant, request.counted, len(request.reserved)
        cost = request.prompt_tokens + sum(counted.values()) if counted else 0
        unsent = sum(max(counted.get(choice, 0) - sent, 0) for choice, sent in request.sent.items())
        if charge := cost - request.charged:
            self._spend(name, charge, now_s)
        if self._look_up(name).tokens_per_minute:
            sent = charge - unsent + request.unsent
            if charge:
                self._minutes[name].add(charge, now_s)
            if sent > 0:
                self._sent[name].add(sent, now_s)
            elif sent < 0:
                self._sent[name].take_back(-sent, request.since_s, now_s)
        self._streams[name] += streams - request.streams
        self._refundable[name] += (refundable := cost - request.used) - request.refundable
        request.streams, request.charged, request.refundable = streams, cost, refundable
        request.unsent = unsent

    def _judge(self, coordinator: str, claim: Use, now_s: float) -> Denial | None:
        """A request is judged once, for all its choices, by the first that comes."""
        known = self._requests.get((claim.tenant, claim.serial))
        is_counted = known is not None and claim.choice in known.reserved
        if not is_counted and (denial := self._denial(claim, known, now_s)):
            return denial
        request = self._note(coordinator, claim, now_s)
        request.passes -= not is_counted
        if known is None:
            # Each may lose its coordinator, and a `resume` be checked first.
            request.passes = 2 * claim.choices
            self._recent.add(request)
            for choice in range(claim.choices):
                request.reserved.setdefault(choice, {_AWAITED: claim.reserved_tokens or 0})
        self._charge(request, now_s)
        return None

    def _denial(self, claim: Use, known: _Request | None, now_s: float) -> Denial | None:
        tenant, wanted = self._look_up(claim.tenant), 1 if known else claim.choices
        streams_left = (tenant.max_streams or 0) - self._streams[tenant.name]
        limit = tenant.tokens_per_minute or 0
        has_passed = known is not None and known.passes > 0
        if limit and not has_passed:
            # A resume that is larger than the limit waits for a minute to itself. The rest becomes a debt.
            cost = min(claim.starting_cost - (known.charged if known else 0), limit)
            wait_s = self._wait_in_turn_s(claim, cost, now_s)
            if wait_s > 0 or claim.can_never_start(limit):
                return self._denied(tenant, "tokens", streams_left, wait_s, now_s)
        if tenant.max_streams and wanted > streams_left:
            return self._denied(tenant, "requests", streams_left, 0, now_s)
        return None

    def _wait_in_turn_s(self, claim: Use, cost: int, now_s: float) -> float:
        """A resume that must wait takes its tenant's turn, and new requests then leave room for it."""
        name, turn = claim.tenant, self._turns.get(claim.tenant, _Turn())
        wait_s = self._wait_s(name, cost, now_s)
        if not claim.is_resume:
            behind_s = min(self._wait_s(name, cost + turn.tokens, now_s), turn.until_s - now_s)
            return max(wait_s, behind_s)
        if cost >= turn.tokens:
            self._turns[name] = _Turn(cost, now_s + wait_s + RETRY_WITHIN_S) if wait_s > 0 else _Turn()
        return wait_s

    def _wait_s(self, name: str, cost: int, now_s: float) -> float:
        """Until the tenant is out of debt, and its last minute has room for so many tokens more."""
        tokens, _, per_s = self._balance(name, now_s)
        most = MINUTES_SHARE * 60 * per_s - cost
        if most < 0:
            return math.inf
        return max(
            -tokens / per_s, self._minutes[name].wait_s(most, now_s), self._sent[name].wait_s(most, now_s)
        )

    def _denied(
        self,
        tenant: Tenant,
        limit: Literal["requests", "tokens"],
        streams_left: int,
        wait_s: float,
        now_s: float,
    ) -> Denial:
        tokens, _, per_s = self._balance(tenant.name, now_s)
        used = max(self._minutes[tenant.name].tokens, self._sent[tenant.name].tokens)
        tokens_left = int(min(tokens, MINUTES_SHARE * 60 * per_s - used))
        full_s = BURST_S + max(wait_s, -tokens / per_s) if per_s else 0
        return Denial(tenant, limit, max(streams_left, 0), max(tokens_left, 0), wait_s, full_s)

    def _balance(self, name: str, now_s: float) -> _Balance:
        per_s = (self._look_up(name).tokens_per_minute or 0) / 60
        last = self._balances.get(name, _Balance(math.inf, now_s, 0))
        # It is not known when since then a limit was changed.
        tokens = last.tokens + max(per_s, last.per_s) * (now_s - last.at_s)
        return _Balance(min(tokens, per_s * BURST_S), now_s, per_s)

    def _unreserved(self, name: str, now_s: float) -> float:
        tokens, _, per_s = self._balance(name, now_s)
        return min(tokens + self._refundable[name], per_s * BURST_S)

    def _spend(self, name: str, spent: float, now_s: float) -> None:
        tokens, _, per_s = self._balance(name, now_s)
        if per_s and tokens - spent < per_s * BURST_S:
            self._balances[name] = _Balance(tokens - spent, now_s, per_s)
        else:
            self._balances.pop(name, None)

    def _sweep(self, now_s: float) -> None:
        self._excuse_silence(now_s)
        for coordinator in [name for name, at_s in self._lost_s.items() if at_s <= now_s]:
            del self._lost_s[coordinator]
            self._release(coordinator, self._held.pop(coordinator), now_s)
        if now_s < self._swept_s + SWEEP_EVERY_S:
            return
        self._swept_s = now_s
        for request in [each for each in self._recent if now_s >= each.since_s + FORGET_S]:
            if request.reserved:
                request.await_no_more()
                self._charge(request, now_s)
            if request.reserved:
                self._recent.remove(request)
            elif now_s >= request.ended_s + KEPT_S:
                self._recent.remove(self._requests.pop((request.tenant, request.serial)))
        for tenant in list(self._balances):
            self._spend(tenant, 0, now_s)
        for minutes in (self._minutes, self._sent):
            for tenant in [name for name, each in minutes.items() if not each.expire(now_s)]:
                del minutes[tenant]
        self._turns = {name: turn for name, turn in self._turns.items() if turn.until_s > now_s}
        self._streams, self._refundable = +self._streams, +self._refundable
