"""Tenants' settings, and their limits in virtual time (P114)."""

import asyncio
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from functools import reduce
from itertools import count, permutations
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from relay.accounts.limiter import (
    FORGET_S,
    KEPT_S,
    RETRY_WITHIN_S,
    TICK_S,
    Call,
    Limiter,
    Load,
    Ruling,
    Use,
)
from relay.accounts.limits import UNTOLD_SHARE, WHOLE_EVERY_S, Hold, Limits, over_limit
from relay.backend.interface import Sampling
from relay.cluster.keys.key_commands import set_tenants
from relay.cluster.keys.keyring import Keyring
from relay.cluster.keys.tenants import SetTenant, Tenant
from relay.errors import UserError
from relay.gateway.errors import ApiError
from relay.gateway.protocol.bills import Label
from relay.gateway.protocol.grants import Grant
from relay.gateway.protocol.messages import Start
from relay.placement.record import Record
from relay.ring.messages import Job
from tests.known_issues.marks import known_issue


def test_settings_that_were_changed_apart_merge_in_any_order_and_demand_no_key():
    first = set_tenants(Keyring(), [SetTenant("acme", weight=2, max_streams=5)], now_s=1000)
    apart = set_tenants(Keyring(), [SetTenant("acme", tokens_per_minute=60)], now_s=2000)
    by_a_slow_clock = set_tenants(first, [SetTenant("acme", max_streams=0)], now_s=1)

    for order in permutations([first, apart, by_a_slow_clock]):
        keys = reduce(Keyring.merge, (each.shards for each in order), Keyring())
        assert keys.tenant("acme") == Tenant("acme", 2, None, 60) and not keys.has_had_any


@pytest.mark.parametrize(
    "fields",
    [{}, {"weight": 0}, {"weight": float("nan")}, {"max_streams": -1}, {"name": "two words", "weight": 1}],
)
def test_a_bad_setting_is_refused(fields):
    with pytest.raises(UserError):
        set_tenants(Keyring(), [SetTenant(**{"name": "acme"} | fields)], 0)


class RateLimiter:
    """A limiter, and the one tenant's settings."""

    name = "first"

    def __init__(self, **limits: int) -> None:
        self.tenant, self._serials = Tenant("acme", **limits), count()
        self.limiter, self.is_reachable = Limiter(self.look_up), True

    def look_up(self, _name: str) -> Tenant:
        return self.tenant

    def new(self, prompt: int = 1, reserved: int = 0, choices: int = 1) -> Use:
        return Use("acme", str(next(self._serials)), 0, prompt, None, reserved, None, choices)

    def resume(self, prompt: int) -> Use:
        return replace(self.new(prompt), is_resume=True)

    def refusal(self, claim: Use, at_s: float) -> ApiError | None:
        """If there is none, the request runs, and ends at once with no output."""
        (denial,) = self.limiter.hear(Call("asking", [], True, [claim]), at_s).denials
        if denial:
            return over_limit(denial, claim)
        self.tell("asking", at_s, ended(claim, 0))
        return None

    def allows(
        self, claim: Use, at_s: float, coordinator: str = "asking", held: tuple[Use, ...] = ()
    ) -> bool:
        return self.limiter.hear(Call(coordinator, list(held), True, [claim]), at_s).denials == [None]

    def tell(self, coordinator: str, at_s: float, *uses: Use) -> None:
        self.limiter.hear(Call(coordinator, list(uses), True), at_s)

    async def __call__(self, call: Call) -> Ruling:
        if not self.is_reachable:
            raise OSError
        return self.limiter.hear(call, 0)


def running(claim: Use, output: int) -> Use:
    return replace(claim, output_tokens=output, paid_tokens=output)


def ended(claim: Use, output: int) -> Use:
    return replace(running(claim, output), reserved_tokens=None)


def test_a_greedy_tenant_gets_its_tokens_a_minute_through_three_coordinators_and_little_more():
    rate_limiter, rng, by_second = RateLimiter(tokens_per_minute=60_000), Random(0), Counter()
    for tick in range(6000):
        claim, coordinator = rate_limiter.new(rng.randrange(2000)), f"coordinator {tick % 3}"
        if rate_limiter.allows(claim, tick / 20, coordinator):
            by_second[tick // 20] += claim.prompt_tokens
            rate_limiter.tell(coordinator, tick / 20, ended(claim, 0))

    minutes = [sum(by_second[start + second] for second in range(60)) for start in range(240)]
    assert min(minutes) > 0.95 * 60_000 and max(minutes) < 1.2 * 60_000


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("large", "least_s"), [(15_000, 4000), (45_000, 4000), (60_000, 3800)])
@pytest.mark.parametrize("is_resume", [False, True])
def test_prompts_of_any_size_keep_to_the_limit_even_if_they_claim_to_resume(seed, large, least_s, is_resume):
    rate_limiter, rng, by_second = RateLimiter(tokens_per_minute=60_000), Random(seed), Counter()
    for tick in range(12_000):
        claim, is_paused = rate_limiter.new(rng.choice([1000, large])), tick % 300 > 200
        if not is_paused and not rate_limiter.refusal(replace(claim, is_resume=is_resume), tick / 2):
            by_second[tick // 2] += claim.prompt_tokens

    minutes = [sum(by_second[start + second] for second in range(60)) for start in range(6000)]
    assert max(minutes) <= 1.3 * 60_000 and by_second.total() >= least_s * 1000


def test_a_request_that_the_minute_has_no_room_for_is_told_when_it_will():
    rate_limiter = RateLimiter(tokens_per_minute=600)
    assert not rate_limiter.refusal(rate_limiter.new(500), 0)

    refusal = rate_limiter.refusal(rate_limiter.new(140), 55)

    assert (refusal.status, refusal.retry_after_s) == (429, 5)
    assert not rate_limiter.refusal(rate_limiter.new(100), 55) and not rate_limiter.refusal(
        rate_limiter.new(140), 60
    )


@pytest.mark.parametrize(
    ("prompts", "max_tokens", "choices", "status"),
    [(599, 1, 1, None), (600, 1, 1, 400), (88, 9000, 1, None), (89, 9000, 1, 400), (200, 100, 5, 400)],
)
def test_a_request_that_costs_more_than_the_limit_as_it_starts_gets_a_400(
    prompts, max_tokens, choices, status
):
    label = Label(choices=choices, prompt_tokens=prompts)
    hold = Hold(Start(1, (), Job("acme", (1,), max_tokens, Sampling(1)), (), label))

    refusal = RateLimiter(tokens_per_minute=600).refusal(hold.claim, 0)

    assert (refusal and refusal.status) == status


def test_a_resume_larger_than_the_limit_waits_for_a_minute_to_itself_and_leaves_a_debt():
    rate_limiter = RateLimiter(tokens_per_minute=600)
    assert not rate_limiter.refusal(rate_limiter.new(50), 0)

    refusal = rate_limiter.refusal(rate_limiter.resume(5005), 20)
    assert (refusal.status, refusal.retry_after_s) == (429, 40)
    assert not rate_limiter.refusal(rate_limiter.resume(5005), 60)

    paid_s = 60 + rate_limiter.refusal(rate_limiter.new(), 60).retry_after_s
    assert rate_limiter.refusal(rate_limiter.new(), paid_s - 1) and not rate_limiter.refusal(
        rate_limiter.new(), paid_s
    )


def test_resumes_larger_than_the_limit_gain_nothing_over_time():
    rate_limiter = RateLimiter(tokens_per_minute=600)

    starts_s = [at_s for at_s in range(3600) if not rate_limiter.refusal(rate_limiter.resume(3000), at_s)]

    assert len(starts_s) > 10 and 3000 * (len(starts_s) - 1) <= 100 + 10 * starts_s[-1]


@pytest.mark.parametrize("size", [300, 600, 5000])
def test_a_resume_is_not_starved_by_its_tenants_smaller_requests(size):
    rate_limiter = RateLimiter(tokens_per_minute=600)
    for at_s in range(100):
        rate_limiter.refusal(rate_limiter.new(20), at_s)
    due_s = 100 + rate_limiter.refusal(rate_limiter.resume(size), 100).retry_after_s
    for at_s in range(100, due_s + 1):
        rate_limiter.refusal(rate_limiter.new(20), at_s)

    assert not rate_limiter.refusal(rate_limiter.resume(size), due_s)


def test_a_resume_that_never_comes_back_loses_its_turn():
    rate_limiter = RateLimiter(tokens_per_minute=600)
    assert not rate_limiter.refusal(rate_limiter.new(50), 0) and rate_limiter.refusal(
        rate_limiter.resume(600), 20
    )

    wait_s = rate_limiter.refusal(rate_limiter.new(50), 20).retry_after_s

    assert wait_s == 40 + RETRY_WITHIN_S and not rate_limiter.refusal(rate_limiter.new(50), 20 + wait_s)


def test_a_prompt_that_was_refunded_does_not_hide_a_later_one():
    rate_limiter = RateLimiter(tokens_per_minute=600)
    queued = rate_limiter.new(590)
    assert rate_limiter.allows(queued, 0, "coordinator")
    for at_s in range(20):
        rate_limiter.tell("coordinator", at_s, queued)
    rate_limiter.tell("coordinator", 20, replace(queued, reserved_tokens=None))
    assert not rate_limiter.refusal(rate_limiter.new(590), 21)

    assert rate_limiter.refusal(rate_limiter.new(590), 75) and not rate_limiter.refusal(
        rate_limiter.new(590), 81
    )


def test_a_new_rate_limiter_learns_what_is_open_and_forgets_a_coordinator_that_is_lost():
    rate_limiter = RateLimiter(max_streams=2)
    rate_limiter.tell("lost", 0, running(rate_limiter.new(), 1), running(rate_limiter.new(), 1))

    assert not rate_limiter.allows(rate_limiter.new(), FORGET_S - 0.1) and rate_limiter.allows(
        rate_limiter.new(), FORGET_S
    )


@pytest.mark.parametrize(("before", "after", "is_allowed"), [(600, 60_000, True), (60_000, 600, False)])
def test_a_changed_limit_holds_beside_an_older_stream(before, after, is_allowed):
    rate_limiter = RateLimiter(tokens_per_minute=before)
    older = rate_limiter.new()
    assert rate_limiter.allows(older, 0, "coordinator")

    rate_limiter.tenant = Tenant("acme", tokens_per_minute=after)
    newer = rate_limiter.new(500)
    assert rate_limiter.allows(newer, 1)
    rate_limiter.tell("asking", 1, ended(newer, 0))
    rate_limiter.tell("coordinator", 1.9, running(older, 5))

    assert rate_limiter.allows(rate_limiter.new(), 2) == is_allowed


def test_a_requests_choices_count_once_though_they_come_by_two_coordinators():
    rate_limiter = RateLimiter(max_streams=3, tokens_per_minute=600)
    first = rate_limiter.new(141, reserved=5, choices=2)
    choices = {"one": first, "other": replace(first, choice=1)}

    assert all(rate_limiter.allows(choice, 0, coordinator) for coordinator, choice in choices.items())
    for second in range(1, 6):
        for coordinator, choice in choices.items():
            rate_limiter.tell(coordinator, second, running(choice, 1))

    assert not rate_limiter.allows(rate_limiter.new(), 5) and rate_limiter.allows(rate_limiter.new(), 5.11)


@pytest.mark.parametrize("gap_s", [0.1, FORGET_S + 1, KEPT_S + 1])
def test_a_carried_stream_counts_once_and_is_charged_once(gap_s):
    rate_limiter = RateLimiter(tokens_per_minute=600)
    stream = rate_limiter.new(400, reserved=200)
    assert rate_limiter.allows(stream, 0, "lost")
    rate_limiter.tell("lost", 0, running(stream, 10))

    rate_limiter.tell("next", gap_s, running(stream, 10))
    rate_limiter.tell("next", gap_s, ended(stream, 100))

    assert not rate_limiter.allows(rate_limiter.new(), 39) and rate_limiter.allows(rate_limiter.new(), 41)


def test_a_stream_that_two_coordinators_have_takes_one_place():
    rate_limiter = RateLimiter(max_streams=2)
    stream = rate_limiter.new()
    assert rate_limiter.allows(stream, 0, "paused") and rate_limiter.allows(stream, 1, "next")

    assert rate_limiter.allows(rate_limiter.new(), 1, "third") and not rate_limiter.allows(
        rate_limiter.new(), 1
    )


def test_a_resume_is_not_refused_for_the_debt_of_its_own_check():
    rate_limiter = RateLimiter(max_streams=1, tokens_per_minute=600)
    resume = rate_limiter.resume(5000)
    assert rate_limiter.allows(resume, 0, "coordinator")
    for second in range(60):
        rate_limiter.tell("coordinator", second, running(resume, second))
    rate_limiter.tell("coordinator", 60, ended(resume, 60))

    assert not rate_limiter.allows(rate_limiter.new(), 61) and rate_limiter.allows(resume, 61)


def test_a_stream_whose_end_was_told_to_another_rate_limiter_gives_up_its_place():
    rate_limiter = RateLimiter(max_streams=1)
    assert rate_limiter.allows(rate_limiter.new(), 0, "coordinator")

    rate_limiter.tell("coordinator", 0.5)

    assert rate_limiter.allows(rate_limiter.new(), 0.5)


@pytest.mark.parametrize("wakes_s", [None, 0.5, FORGET_S + 1])
def test_a_carried_stream_holds_its_place_until_it_ends_at_its_latest_coordinator(wakes_s):
    claim, at_s = (rate_limiter := RateLimiter(max_streams=1)).new(), wakes_s or 0.5
    carried = replace(claim, ticket=1)
    rate_limiter.tell("first", 0, running(claim, 1))
    rate_limiter.tell("second", at_s - 0.1, running(carried, 1))
    for use in (running(claim, 2), ended(claim, 2), running(claim, 2)) if wakes_s else ():
        rate_limiter.tell("first", at_s, use)
        assert not rate_limiter.allows(rate_limiter.new(), at_s)
    rate_limiter.tell("second", at_s, ended(carried, 3))

    assert rate_limiter.allows(rate_limiter.new(), at_s)


async def starts(limits: Limits, held: ExitStack, prompt: int = 1) -> bool:
    start = Start(1, (), Job("acme", (1,) * prompt, 9, Sampling(1)), (), Label())
    hold = held.enter_context(limits.holding(start))
    try:
        await hold.check()
    except ApiError:
        return False
    hold.record = Record(start.job, [], 0, 0)
    return True


def with_a_coordinator(rate_limiter: RateLimiter, story):
    async def run():
        limits = Limits(rate_limiter, rate_limiter.look_up, lambda: rate_limiter.name)
        calling = asyncio.create_task(limits.run())
        with ExitStack() as held:
            result = await story(limits, held)
        calling.cancel()
        return result

    return asyncio.run(run())


def test_a_coordinator_that_cannot_reach_the_rate_limiter_holds_the_limit_alone():
    async def story(limits: Limits, held: ExitStack) -> list[bool]:
        first, rate_limiter.is_reachable = await starts(limits, held), False
        return [first, await starts(limits, held), await starts(limits, held)]

    rate_limiter = RateLimiter(max_streams=2)
    assert with_a_coordinator(rate_limiter, story) == [True, True, False]


def test_a_coordinator_that_cannot_reach_the_rate_limiter_admits_only_what_fits():
    async def story(limits: Limits, held: ExitStack) -> list[bool]:
        first, rate_limiter.is_reachable = await starts(limits, held, 50), False
        return [first, *[await starts(limits, held, prompt) for prompt in (5000, 590, 20)]]

    rate_limiter = RateLimiter(tokens_per_minute=600)
    assert with_a_coordinator(rate_limiter, story) == [True, False, False, True]


def test_a_slow_rate_limiter_is_waited_for():
    class Slow(RateLimiter):
        async def __call__(self, call: Call) -> Ruling:
            await asyncio.sleep(1.5)
            self.slack_s = call.slack_s
            return await super().__call__(call)

    rate_limiter = Slow(max_streams=1)
    assert rate_limiter.allows(rate_limiter.new(), 0, "other")
    assert not with_a_coordinator(rate_limiter, starts) and rate_limiter.slack_s > 1.5


def test_a_coordinator_whose_calls_are_slow_is_not_forgotten_between_them():
    rate_limiter = RateLimiter(max_streams=1)
    rate_limiter.limiter.hear(Call("slow", [running(rate_limiter.new(), 1)], True, slack_s=3), 0)

    assert not rate_limiter.allows(rate_limiter.new(), FORGET_S + 2.9) and rate_limiter.allows(
        rate_limiter.new(), FORGET_S + 3
    )


@pytest.mark.parametrize("ticks_first", [False, True])
def test_an_rate_limiter_that_has_stalled_does_not_take_that_for_the_coordinators_silence(ticks_first):
    rate_limiter = RateLimiter(max_streams=1)
    rate_limiter.limiter.tick(-TICK_S)
    rate_limiter.tell("coordinator", 0, running(rate_limiter.new(), 1))
    if ticks_first:
        rate_limiter.limiter.tick(5)
    assert not rate_limiter.allows(rate_limiter.new(), 5)

    for tick in range(round(FORGET_S / TICK_S)):
        rate_limiter.limiter.tick(5 + tick * TICK_S)
    assert rate_limiter.allows(rate_limiter.new(), 5 + FORGET_S)


def test_a_new_rate_limiter_rules_only_once_other_coordinators_have_had_time_to_tell_it_their_streams():
    async def story(limits: Limits, held: ExitStack) -> bool:
        await asyncio.sleep(0)
        rate_limiter.name = "second"
        asyncio.get_running_loop().call_later(
            1, rate_limiter.tell, "other", 0, running(rate_limiter.new(), 1)
        )
        return await starts(limits, held)

    rate_limiter = RateLimiter(max_streams=1)
    assert not with_a_coordinator(rate_limiter, story)


def test_a_request_that_waited_for_a_lost_rate_limiter_goes_to_its_successor():
    class Lost(RateLimiter):
        async def __call__(self, call: Call) -> Ruling:
            self.is_reachable, self.name = self.name == "second", "second"
            return await super().__call__(call)

    async def story(limits: Limits, held: ExitStack) -> list[bool]:
        return [await starts(limits, held), await starts(limits, held)]

    rate_limiter = Lost(max_streams=2)
    assert rate_limiter.allows(rate_limiter.new(), 0, "other")
    assert with_a_coordinator(rate_limiter, story) == [True, False]


def test_the_rate_limiter_hears_of_a_hang_up_without_waiting_for_a_timer():
    async def story(limits: Limits, held: ExitStack) -> bool:
        assert await starts(limits, held)
        held.close()
        for _ in range(5):
            await asyncio.sleep(0)
        return rate_limiter.allows(rate_limiter.new(), 0)

    rate_limiter = RateLimiter(max_streams=1)
    assert with_a_coordinator(rate_limiter, story)


def test_a_request_that_outruns_the_news_of_a_hang_up_is_not_refused():
    class Late(RateLimiter):
        async def __call__(self, call: Call) -> Ruling:
            ruling = await super().__call__(call)
            self.tell("far", 0, ended(left, 1))
            return ruling

    rate_limiter = Late(max_streams=1)
    left = rate_limiter.new()
    assert rate_limiter.allows(left, 0, "far")
    assert with_a_coordinator(rate_limiter, starts)


@pytest.mark.parametrize("tokens_per_s", [10, 20, 50])
def test_long_answers_that_start_together_keep_to_the_limit(tokens_per_s):
    rate_limiter, holds, by_second = RateLimiter(tokens_per_minute=60_000), list[Hold](), list[int]()
    start = Start(1, (), Job("acme", (1,), 4000, Sampling(1)), (), Label())
    for at_s in range(600):
        for hold in holds:
            hold.record.tokens += [1] * tokens_per_s
            hold.is_open = len(hold.record.tokens) < 4000
        by_second.append(len(holds) * tokens_per_s)
        rate_limiter.tell("coordinator", at_s, *(hold.take_use() for hold in holds))
        holds = [hold for hold in holds if hold.is_open]
        while rate_limiter.limiter.hear(
            Call("coordinator", [], False, [(new := Hold(start)).claim]), at_s
        ).denials == [None]:
            new.on_told()
            new.record = Record(start.job, [], 0, 0)
            holds.append(new)

    minutes = [sum(by_second[at_s : at_s + 60]) / 60_000 for at_s in range(540)]
    assert max(minutes) <= 1.3 and sum(by_second) >= 0.9 * 600_000


def sent_by_second(
    tokens_per_s: int, length: int, prompt: int = 1, every_s: float = 0, seconds: int = 300
) -> tuple[Counter[int], float]:
    """To a tenant with 60,000 a minute, through three coordinators.

    Also the longest that a ready token waited.
    """
    rate_limiter, by_second, waits = RateLimiter(tokens_per_minute=60_000), Counter[int](), Counter[Hold]()
    start = Start(1, (), Job("acme", (1,) * prompt, 100_000, Sampling(1)), (), Label())
    coordinators, longest_s = {name: list[Hold]() for name in "abc"}, 0.0
    for tick in range(6 * seconds):
        at_s, holds = tick / 6, coordinators[coordinator := "abc"[tick % 3]]
        for hold in (hold for each in coordinators.values() for hold in each if hold.is_open):
            before, made = hold.pace.sent, hold.record.tokens
            made += [1] * (min(len(made) + tokens_per_s // 6, before + 512, length) - len(made))
            sent = hold.pace.let_through(len(made), at_s)
            by_second[int(at_s)] += sent - before
            hold.is_open, waits[hold] = sent < length, (waits[hold] + 1) * (sent == before)
            longest_s = max(longest_s, (waits[hold] + (sent < len(made))) / 6)
        ruling = rate_limiter.limiter.hear(Call(coordinator, [hold.take_use() for hold in holds], True), at_s)
        holds[:] = [hold for hold in holds if hold.is_open]
        for _ in range(at_s % every_s == 0 if every_s else 100):
            ruling = rate_limiter.limiter.hear(
                Call(coordinator, [], False, [(new := Hold(start, 60_000)).claim]), at_s
            )
            if ruling.denials != [None]:
                break
            new.on_told()
            new.record = Record(start.job, [], 0, 0)
            holds.append(new)
            by_second[int(at_s)] += prompt
        for hold in holds:
            hold.set_pace(ruling.loads.get("acme"), 60_000)
    return by_second, longest_s


@pytest.mark.untimed
@pytest.mark.parametrize(("tokens_per_s", "length"), [(90, 4000), (120, 30_000), (600, 9000), (3000, 9000)])
def test_fast_long_answers_that_start_together_slow_down_to_the_limit_and_never_stop(tokens_per_s, length):
    by_second, longest_s = sent_by_second(tokens_per_s, length)

    minutes = [sum(by_second[start + second] for second in range(60)) for start in range(240)]
    assert max(minutes) <= 1.3 * 60_000 and by_second.total() >= 0.9 * 300_000 and longest_s < 1.5


@pytest.mark.untimed
@pytest.mark.parametrize("prompt", [16_000, 31_000, 59_000])
@pytest.mark.parametrize(("tokens_per_s", "length"), [(90, 4000), (3000, 90_000)])
def test_large_prompts_with_long_answers_keep_to_the_limit(prompt, tokens_per_s, length):
    by_second, longest_s = sent_by_second(tokens_per_s, length, prompt)

    minutes = [sum(by_second[start + second] for second in range(60)) for start in range(240)]
    assert max(minutes) <= 1.3 * 60_000 and by_second.total() >= 0.5 * 300_000 and longest_s < 1.5


@pytest.mark.untimed
@pytest.mark.parametrize(("tokens_per_s", "length", "every_s"), [(18, 1000, 1), (600, 30_000, 30)])
def test_a_tenant_that_takes_just_its_limit_is_neither_refused_nor_slowed(tokens_per_s, length, every_s):
    by_second, longest_s = sent_by_second(tokens_per_s, length - 1, every_s=every_s)

    assert longest_s == 0 and sum(by_second[second] for second in range(240, 300)) == 60_000


@pytest.mark.parametrize(
    ("first", "later", "sent"), [(9000, 9000, 1), (90_000, 9000, 4000), (None, 9000, 4000), (900, 900, 1)]
)
def test_a_stream_of_any_size_is_slowed_for_the_limit_that_it_began_under_and_for_no_later(
    first, later, sent
):
    hold = Hold(Start(1, (), Job("acme", (1,), 4000, Sampling(1)), (), Label()), first)
    hold.set_pace(Load([11_000], 1), later)

    assert hold.pace.let_through(4000, 0) == sent


@pytest.mark.parametrize(("first", "sent"), [(9000, 1), (90_000, 4000), (None, 4000)])
def test_a_carried_stream_keeps_the_limit_that_it_began_under(first, sent):
    grant, rate_limiter = (
        Grant("", 0, b"", "acme", tokens_per_minute=first),
        RateLimiter(tokens_per_minute=9000),
    )
    start = Start(1, (), Job("acme", (1,), 4000, Sampling(1)), (), Label(), is_carried=True, grant=grant)

    with Limits(rate_limiter, rate_limiter.look_up).holding(start) as hold:
        hold.set_pace(Load([11_000], 1), 9000)

        assert hold.pace.let_through(4000, 0) == sent


@pytest.mark.parametrize(("sent", "may_start"), [(10, True), (12_000, False)])
def test_a_slowed_stream_is_charged_as_it_is_sent_however_far_its_ring_has_run_ahead(sent, may_start):
    rate_limiter, job = RateLimiter(tokens_per_minute=9000), Job("acme", (1,), 12_000, Sampling(1))
    hold = Hold(Start(1, (), job, (), Label()), 9000)
    assert rate_limiter.allows(hold.claim, 0)
    hold.on_told()
    hold.set_pace(Load([11_000], 1), 9000)
    hold.record = Record(job, [1] * 12_000, 0, 0)
    rate_limiter.tell("asking", 0, hold.take_use())

    hold.pace.sent, hold.is_open = sent, False
    rate_limiter.tell("asking", 1, hold.take_use())

    assert rate_limiter.allows(rate_limiter.new(), 1) == may_start


def worst_minute(monkeypatch, change: Callable[[RateLimiter, float], None], tokens_per_s: int = 3000) -> int:
    """Of one long stream, through a coordinator. Its tenant begins with 60,000 a minute."""

    class Timed(RateLimiter):
        async def __call__(self, call: Call) -> Ruling:
            return self.limiter.hear(call, clock.now_s)

    async def story() -> None:
        start = Start(1, (), Job("acme", (1,), 10**6, Sampling(1)), (), Label())
        with (limits := Limits(rate_limiter, rate_limiter.look_up, lambda: rate_limiter.name)).holding(
            start
        ) as hold:
            for clock.now_s in (tick / 2 for tick in range(500)):
                change(rate_limiter, clock.now_s)
                await limits._call(clock.now_s)
                if hold.verdict.done():
                    hold.record = hold.record or Record(start.job, [], 0, 0)
                    made = hold.record.tokens
                    made += [1] * min(tokens_per_s // 2, hold.pace.sent + 2000 - len(made))
                    sent.append(hold.pace.let_through(len(made), clock.now_s))

    clock, sent = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s), list[int]()
    monkeypatch.setattr("relay.accounts.limits.time", clock)
    rate_limiter = Timed(tokens_per_minute=60_000)
    asyncio.run(story())
    assert sent[-1] > 4 * min(60_000, 59 * tokens_per_s)
    return max(later - earlier for earlier, later in zip(sent, sent[120:], strict=False))


@pytest.mark.untimed
@pytest.mark.parametrize("lower", [59_999, 600])
def test_a_stream_keeps_to_its_first_limit_under_a_lower_one(monkeypatch, lower):
    def change(rate_limiter: RateLimiter, at_s: float) -> None:
        rate_limiter.tenant = Tenant("acme", tokens_per_minute=lower if at_s > 30 else 60_000)

    assert worst_minute(monkeypatch, change) <= 1.3 * 60_000


@pytest.mark.untimed
@pytest.mark.parametrize("every_s", [7, 20, 45])
@pytest.mark.parametrize("comes_back", [False, True])
@pytest.mark.parametrize("tokens_per_s", [1000, 3000])
def test_a_tenants_minute_outlives_a_change_of_rate_limiter(monkeypatch, every_s, comes_back, tokens_per_s):
    limiters: dict[str, Limiter] = {}

    def change(rate_limiter: RateLimiter, at_s: float) -> None:
        rate_limiter.name = str(at_s // every_s % 2 if comes_back else at_s // every_s)
        rate_limiter.limiter = limiters.setdefault(rate_limiter.name, Limiter(rate_limiter.look_up))

    assert worst_minute(monkeypatch, change, tokens_per_s) <= 1.3 * 60_000


@pytest.mark.parametrize(("limit", "most_uses"), [(10**9, 800), (500_000, 4000), (80_000, 10_000)])
def test_streams_are_told_of_as_seldom_as_keeps_their_tenants_count_close(monkeypatch, limit, most_uses):
    """A hundred of them, at 12 tokens a second for 50 s, in a hundred calls."""

    class Counted(RateLimiter):
        async def __call__(self, call: Call) -> Ruling:
            uses.extend(call.uses)
            ruling = self.limiter.hear(call, clock.now_s)
            counted.extend(sum(each.minute) for each in ruling.loads.values())
            return ruling

    async def story(held: ExitStack) -> None:
        limits, job = Limits(rate_limiter, rate_limiter.look_up), Job("acme", (1,), 10**4, Sampling(1))
        start = Start(1, (), job, (), Label(), is_carried=True)
        holds = [held.enter_context(limits.holding(start)) for _ in range(100)]
        for tick in range(100):
            clock.now_s = tick / 2
            for hold in holds:
                hold.record = Record(job, [1] * 6 * tick, 0, 0)
                hold.pace.sent = 6 * tick
            await limits._call(clock.now_s)
            assert 0 <= 600 * tick - counted[-1] <= UNTOLD_SHARE * limit

    clock, uses, counted = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s), list[Use](), list[int]()
    monkeypatch.setattr("relay.accounts.limits.time", clock)
    rate_limiter = Counted(tokens_per_minute=limit)
    with ExitStack() as held:
        asyncio.run(story(held))

    assert len(uses) <= most_uses


def test_a_first_limit_counts_the_streams_that_are_open():
    async def story(limits: Limits, held: ExitStack) -> list[bool]:
        assert await starts(limits, held)
        rate_limiter.tenant = Tenant("acme", max_streams=2)
        return [await starts(limits, held), await starts(limits, held)]

    rate_limiter = RateLimiter()
    assert with_a_coordinator(rate_limiter, story) == [True, False]


def test_a_limit_that_is_lifted_and_set_again_counts_the_streams_that_are_open():
    class Beside(RateLimiter):
        """Another tenant's limit keeps the calls coming."""

        def look_up(self, name: str) -> Tenant:
            return self.tenant if name == "acme" else Tenant(name, max_streams=9)

    async def story(held: ExitStack) -> list[int]:
        limits, counted = Limits(rate_limiter, rate_limiter.look_up), []
        for name in ("acme", "acme", "acme", "other"):
            start = Start(1, (), Job(name, (1,), 9, Sampling(1)), (), Label(), is_carried=True)
            held.enter_context(limits.holding(start))
        for at_s, most in ((0, 3), (1, 3), (WHOLE_EVERY_S + 1, None), (WHOLE_EVERY_S + 2, 3)):
            rate_limiter.tenant = Tenant("acme", max_streams=most)
            await limits._call(at_s)
            counted.append(rate_limiter.limiter._streams["acme"])
        return counted

    rate_limiter = Beside()
    with ExitStack() as held:
        assert asyncio.run(story(held)) == [3, 3, 0, 3]


def test_a_debt_outlives_a_change_of_rate_limiter():
    async def story(limits: Limits, held: ExitStack) -> bool:
        assert await starts(limits, held, prompt=500)
        held.close()
        assert not await starts(limits, held)
        rate_limiter.limiter = Limiter(rate_limiter.look_up)
        return await starts(limits, held)

    rate_limiter = RateLimiter(tokens_per_minute=600)
    assert not with_a_coordinator(rate_limiter, story)


@pytest.mark.parametrize("seed", range(20))
def test_a_tenant_is_refused_just_when_it_has_its_streams_however_they_move_between_coordinators(seed):
    rate_limiter, rng = RateLimiter(max_streams=5), Random(seed)
    coordinators: dict[str, list[Use]] = {name: [] for name in "abc"}
    for tick in range(300):
        at_s, (name, held) = tick / 2, rng.choice(list(coordinators.items()))
        if (chance := rng.random()) < 0.5:
            claim, has_room = (
                rate_limiter.new(),
                len({use for each in coordinators.values() for use in each}) < 5,
            )
            assert rate_limiter.allows(claim, at_s, name, tuple(held)) == has_room
            held += [running(claim, 1)] * has_room
        elif held and chance < 0.65:  # It is carried, and its old coordinator has yet to notice.
            rng.choice(list(coordinators.values())).append(rng.choice(held))
        elif held:
            del held[: rng.randrange(1, 4)]
        for name, held in coordinators.items():
            rate_limiter.tell(name, at_s, *held)


@known_issue("H2260")
def test_a_large_resume_does_not_take_its_tenant_far_past_its_limit() -> None:
    limiter, tokens = RateLimiter(tokens_per_minute=(limit := 600)), 5005

    used = 0 if limiter.refusal(limiter.resume(tokens), 60) else tokens

    assert used <= 1.3 * limit
