"""Each answer is billed once, however it is broken and resumed, and all other work is billed (P113, P206)."""

from collections.abc import AsyncIterator
from itertools import count, product
from random import Random

import pytest

from relay.gateway.accounts.totals import Counts
from relay.gateway.errors import ApiError
from relay.placement.record import Reason
from tests.gateway.billed import bill as bill
from tests.gateway.billing import Gateways

pytestmark = pytest.mark.untimed


@pytest.mark.parametrize("shared", [0, 190])
@pytest.mark.parametrize("hangs_up", [False, True])
def test_texts_that_are_sent_as_resumes_are_each_billed(bill, shared, hangs_up):
    async def story(cluster):
        for number in range(5):
            text = [400] * shared + [500 + number] * (200 + number - shared)
            request = await cluster.ask(max_tokens=len(text) + 20 + hangs_up, resume={"token_ids": text})
            await (request.generate(20).end() if hangs_up else request.finish())

    assert bill(story) == Counts(5, 50, 0, 5 * 222)


def test_a_resume_cannot_bring_more_tokens_than_its_answer_had(bill):
    async def story(cluster):
        first = await cluster.answer(max_tokens=16)
        await cluster.answer(resume={"token_ids": first.tokens() + [400] * 50})

    assert bill(story) == Counts(2, 20, 0, 116)


@pytest.mark.parametrize("is_read_on", [False, True], ids=["after its end", "while a proxy reads on"])
def test_an_answer_that_the_gateway_finished_counts_once_with_its_resume(bill, is_read_on):
    async def story(cluster):
        first = (await cluster.ask()).generate(30)
        if not is_read_on:
            await first.finish()
        await cluster.answer(1, resume=first.resume(20))
        if is_read_on:
            await first.finish()

    assert bill(story) == Counts(1, 10, 0, 100)


@pytest.mark.parametrize("is_finished", [False, True])
def test_an_answer_none_of_whose_tokens_arrived_counts_once_with_its_resume(bill, is_finished):
    async def story(cluster):
        first = (await cluster.ask()).generate(3)
        await (first.finish() if is_finished else first.end())
        await cluster.answer(1, resume=first.resume(0))

    assert bill(story) == Counts(1, 10, 0, 100)


def test_a_resume_finds_its_answer_behind_many_shorter_ones_of_that_prompt(bill):
    async def story(cluster):
        first = await cluster.answer()
        for _ in range(40):
            await cluster.answer(max_tokens=5)
        await cluster.answer(resume=first.resume(50))

    assert bill(story) == Counts(41, 410, 0, 100 + 40 * 5)


def test_a_finished_answer_is_sent_again_for_nothing_only_once(bill):
    async def story(cluster):
        first = await cluster.answer()
        for _ in range(2):
            await cluster.answer(resume=first.resume(20))

    assert bill(story) == Counts(2, 20, 0, 200)


def test_an_answer_whose_ending_is_missed_again_and_again_counts_once_while_its_client_gets_further(bill):
    async def story(cluster):
        last = await cluster.answer()
        for had in (70, 80, 90):
            last = await cluster.answer(resume=last.named(had))

    assert bill(story) == Counts(1, 10, 0, 100)


@pytest.mark.parametrize(
    ("had", "misses", "output_tokens"), [(90, 2, 100), (100, 5, 100), (90, 10, 100), (20, 10, 800)]
)
def test_a_named_answer_whose_ending_is_missed_at_one_token_pays_only_for_repeats_beyond_its_length(
    bill, had, misses, output_tokens
):
    async def story(cluster):
        last = await cluster.answer()
        for _ in range(misses):
            last = await cluster.answer(resume=last.named(had))

    assert bill(story) == Counts(1, 10, 0, output_tokens)


@pytest.mark.parametrize("breaks_again", [False, True])
def test_a_finished_answer_counts_once_with_its_resume_however_many_came_between(bill, breaks_again):
    async def story(cluster):
        unread = [await cluster.answer(prompt=[300 + number // 2] * 10) for number in range(70)]
        await cluster.forget_finished()
        for each in (*unread[:2], unread[-1]):
            again = {
                "prompt": each.choices[0].job.prompt,
                "resume": (each.named if breaks_again else each.resume)(20),
            }
            if breaks_again:
                await (await cluster.ask(2, **again)).generate(5).end()
            await cluster.answer(1, **again)
        await cluster.forget_finished()

    assert bill(story) == Counts(70, 700, 0, 7000)


def test_a_forgotten_answer_pays_for_only_one_resume_and_only_with_its_own_tokens(bill):
    async def story(cluster):
        first = await cluster.answer()
        await cluster.forget_finished()
        for resume in ({"token_ids": [400] * 20}, *[first.resume(20)] * 2):
            await cluster.answer(resume=resume)

    assert bill(story) == Counts(3, 30, 0, 300)


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize(("most", "more", "due"), [(100, 10, 100), (50, 30, 100), (150, 130, 150)])
def test_a_late_resume_that_is_abandoned_or_asks_for_another_length_is_no_new_request(
    bill, is_named, most, more, due
):
    async def story(cluster):
        unread = await cluster.answer()
        await cluster.forget_finished()
        late = await cluster.ask(1, max_tokens=most, resume=(unread.named if is_named else unread.resume)(20))
        await (late.finish() if 20 + more == most else late.generate(more).end())

    assert bill(story) == Counts(1, 10, 0, due)


def test_a_late_resume_that_names_its_answer_is_not_taken_for_an_abandoned_twins(bill):
    async def story(cluster):
        await (await cluster.ask()).generate(30).end()
        unread = await cluster.answer()
        await cluster.forget_finished()
        await cluster.answer(resume=unread.named(20))

    assert bill(story) == Counts(2, 20, 0, 130)


def test_a_stream_that_is_broken_again_and_again_is_forgiven_only_its_own_length(bill):
    async def story(cluster):
        await (first := await cluster.ask()).generate(1).end()
        for _ in range(10):
            await (await cluster.ask(resume=first.resume())).generate(90).end()

    assert bill(story) == Counts(1, 10, 0, 1 + 10 * 90 - 91)


def test_identical_streams_that_each_break_twice_are_billed_their_lengths(bill):
    async def story(cluster):
        firsts = [await cluster.ask() for _ in range(4)]
        for number, each in enumerate(firsts):
            await each.generate(50 + 5 * number).end()
        seconds = [await cluster.ask(resume=each.resume(5 + n)) for n, each in enumerate(firsts)]
        for each in seconds:
            await each.generate(30).end()
        for each in seconds:
            await cluster.answer(resume=each.resume())

    assert bill(story) == Counts(4, 40, 0, 400)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(20))
def test_identical_streams_that_break_anyhow_are_billed_their_lengths(bill, seed):
    rng = Random(seed)

    async def client(cluster) -> AsyncIterator[None]:
        request, had = await cluster.ask(), 0
        for _ in range(breaks := rng.randint(1, 4)):
            yield
            had += (read := rng.randint(0, 10))
            await request.generate(read + rng.randint(1, min(100 // breaks, 99 - had))).end()
            yield
            request = await cluster.ask(resume=request.resume(had))
        yield
        await request.finish()

    async def story(cluster):
        clients = [client(cluster) for _ in range(12)]
        while clients:
            if await anext(each := rng.choice(clients), "done") == "done":
                clients.remove(each)

    assert bill(story) == Counts(12, 120, 0, 1200)


def test_identical_streams_whose_front_is_killed_are_each_resumed(bill):
    async def story(cluster):
        for first in [(await cluster.ask()).generate(2) for _ in range(8)]:
            await cluster.answer(1, resume=first.resume())

    assert bill(story) == Counts(8, 80, 0, 800)


@pytest.mark.parametrize(("resumed", "output_tokens"), [("abandoned", 200), ("unread", 130)])
def test_a_resume_that_names_its_answer_joins_that_one_among_its_twins(bill, resumed, output_tokens):
    async def story(cluster):
        await (abandoned := await cluster.ask()).generate(30).end()
        twins = {"abandoned": abandoned, "unread": await cluster.answer()}
        for _ in range(70):
            await (await cluster.ask()).generate(20).end()
        await cluster.answer(1, resume=twins[resumed].named(20))

    assert bill(story) == Counts(72, 720, 0, output_tokens + 70 * 20)


@pytest.mark.parametrize("named", list(product([False, True], repeat=3)), ids=str)
def test_an_answer_counts_once_whichever_of_its_resumes_name_it(bill, named):
    async def story(cluster):
        first = last = await cluster.ask()
        for had, is_named in enumerate(named, 10):
            await last.generate(20).end()
            last = await cluster.ask(resume=last.resume(had) | ({"id": first.reply.id} if is_named else {}))
            assert (last.reply.id == first.reply.id) == is_named
        await last.finish()

    assert bill(story) == Counts(1, 10, 0, 100)


@pytest.mark.parametrize("is_reported", [True, False])
def test_the_id_of_a_resume_that_came_to_nothing_leads_to_its_answer(bill, is_reported):
    async def story(cluster):
        await (first := await cluster.ask()).generate(30).end()
        failed = await cluster.ask(resume=first.resume(), stream=is_reported)
        await failed.fail(Reason.SHUTDOWN)
        await cluster.answer(1, resume=failed.named())

    assert bill(story) == Counts(1, 10, 0, 100)


@pytest.mark.parametrize("change", ["prompt", "last token", "logit_bias"])
def test_an_answers_id_pays_for_no_other_text(bill, change):
    async def story(cluster):
        await (first := await cluster.ask()).generate(63).end()
        resume = first.named(35)
        changes = {
            "prompt": {"prompt": [301] * 10},
            "last token": {"resume": resume | {"token_ids": [*resume["token_ids"][:-1], 299]}},
            "logit_bias": {"logit_bias": {"299": 100}},
        }
        await cluster.answer(**{"resume": resume} | changes[change])

    assert bill(story) == Counts(2, 20, 0, 163)


def test_an_id_that_relay_did_not_give_is_refused(bill):
    with pytest.raises(ApiError, match="an id that no reply"):
        bill(lambda cluster: cluster.ask(resume={"token_ids": [], "id": "order-81"}))


def test_a_hang_up_that_comes_after_a_resume_is_not_its_first_half(bill):
    async def story(cluster):
        known = (await cluster.ask(stream=False)).generate(50)  # No book hears of this one.
        await cluster.answer(resume=known.resume())
        await (await cluster.ask()).generate(60).end()

    assert bill(story) == Counts(2, 20, 0, 160)


def test_a_resume_through_a_machine_whose_clock_is_behind_counts_once(bill):
    async def story(cluster):
        (first := await cluster.ask()).times.update(clock=7, began_ms=60_000)
        await first.generate(30).end()
        await cluster.answer(1, resume=first.resume())

    assert bill(story) == Counts(1, 10, 0, 100)


@pytest.mark.parametrize("had", [(30, 20, 10), (0, 20, 0), (100, 100, 100)])
def test_choices_that_are_resumed_one_by_one_share_their_request_and_prompt(bill, had):
    async def story(cluster):
        first = (await cluster.ask(n=3, temperature=1)).generate(*had)
        await (first.finish() if min(had) == 100 else first.end())
        for each in first.choices[::-1]:
            await cluster.answer(1, temperature=1, seed=each.seed, resume=first.resume(25, each.index))

    assert bill(story) == Counts(1, 10, 0, 300)


@pytest.mark.parametrize("choices", [{"n": 2}, {"prompt": [[300] * 10] * 2}], ids=["n", "list"])
def test_a_named_resume_goes_on_from_an_unnamed_one_and_not_from_another_choice(bill, choices):
    async def story(cluster):
        await (first := await cluster.ask(**choices)).generate(20, 20).end()
        await cluster.answer(resume=first.named(15))
        await (unnamed := await cluster.ask(resume=first.resume(15, 1))).generate(50).end()
        await cluster.answer(resume=first.named() | unnamed.resume(60))

    assert bill(story).output_tokens == 200


@pytest.mark.parametrize(("resumed", "output_tokens"), [(1, 20 + 100 + 100), (2, 20 + 30 + 100)])
def test_a_resumes_seed_tells_identical_choices_apart(bill, resumed, output_tokens):
    async def story(cluster):
        await (first := await cluster.ask(n=3)).generate(20, 30, 100).end()
        await cluster.answer(1, seed=first.choices[resumed].seed, resume=first.resume(15))

    assert bill(story) == Counts(1, 10, 0, output_tokens)


@pytest.mark.parametrize(("resumed", "output_tokens"), [(0, 200), (1, 130)])
def test_a_resumes_seed_tells_identical_requests_apart(bill, resumed, output_tokens):
    async def story(cluster):
        await (abandoned := await cluster.ask()).generate(30).end()
        twin = (abandoned, await cluster.answer())[resumed]
        await cluster.answer(1, seed=twin.choices[0].seed, resume=twin.resume(20))

    assert bill(story) == Counts(2, 20, 0, output_tokens)


def test_the_resumed_choices_of_an_answer_share_what_it_is_forgiven(bill):
    async def story(cluster):
        first = await cluster.answer(n=2, temperature=1)
        for choice, had in ((0, 30), (0, 60), (0, 90), (1, 80)):
            await cluster.answer(
                temperature=1, seed=first.choices[choice].seed, resume=first.resume(had, choice)
            )

    assert bill(story) == Counts(1, 10, 0, 200)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("sends", ["its own seed", "the request's seed", "no seed", "any of those"])
def test_identical_choices_are_billed_their_lengths_whichever_resumes_name_them(bill, seed, sends):
    rng, requests = Random(seed), 2 if sends == "its own seed" else 1

    async def client(cluster, first, choice) -> AsyncIterator[None]:
        seeds = {"its own seed": choice.seed, "the request's seed": first.choices[0].seed, "no seed": None}
        tokens = first.tokens(choice.index)
        for breaks_left in reversed(range(rng.randint(1, 4))):
            yield
            resume = {"token_ids": tokens[: -rng.randint(1, 4)]} | rng.choice([{}, {"id": first.reply.id}])
            request = await cluster.ask(seed=seeds.get(sends, rng.choice([*seeds.values()])), resume=resume)
            await (request.generate(rng.randint(5, 25)).end() if breaks_left else request.finish())
            tokens = request.tokens()

    async def story(cluster):
        clients = []
        for _ in range(requests):
            await (first := await cluster.ask(n=3)).generate(*rng.choices(range(5, 25), k=3)).end()
            clients += [client(cluster, first, each) for each in first.choices]
        while clients:
            if await anext(each := rng.choice(clients), "done") == "done":
                clients.remove(each)

    assert bill(story) == Counts(requests, 10 * requests, 0, 300 * requests)


@pytest.mark.parametrize("requests", [1, 2])
def test_a_resume_with_its_requests_seed_may_be_of_any_of_its_choices(bill, requests):
    async def story(cluster):
        for _ in range(requests):
            await (first := await cluster.ask(n=2, seed=5)).generate(100, 30).end()
            await cluster.answer(seed=5, resume=first.resume(20, 1))

    assert bill(story) == Counts(requests, 10 * requests, 0, 200 * requests)


def test_a_list_that_fails_is_billed_for_only_the_prompts_that_had_a_token(bill):
    async def story(cluster):
        prompts = [[300] * 5, [301] * 7, [302] * 11]
        await (await cluster.ask(prompt=prompts, stream=False)).generate(0, 3, 0).fail(Reason.FULL)

    assert bill(story) == Counts(1, 7, 0, 3)


def test_a_stream_that_had_no_token_counts_for_nothing(bill):
    async def story(cluster):
        await cluster.ask()
        await (await cluster.ask(prompt=[301], resume={"token_ids": [400] * 9})).fail(Reason.STALLED)

    assert bill(story) == Counts()


def test_a_backlog_that_is_dropped_is_taken_off_the_bill_on_every_core(bill):
    async def story(cluster):
        await (slow := await cluster.ask()).generate(90).tell()
        slow.choices[0].committed_tokens, slow.at = 12, 1
        await slow.fail(Reason.SHUTDOWN)

    assert bill(story) == Counts(1, 10, 0, 12)


@pytest.mark.parametrize(
    ("reason", "again", "expected"),
    [
        (Reason.SHUTDOWN, {}, Counts(2, 20, 0, 200)),
        (Reason.SHUTDOWN, {"top_k": 5}, Counts(3, 30, 0, 240)),
        (Reason.FULL, {}, Counts(3, 30, 0, 240)),  # A client could bring that about.
    ],
)
def test_a_whole_reply_that_the_cluster_failed_is_replaced_by_one_retry(bill, reason, again, expected):
    async def story(cluster):
        whole = {"stream": False, "temperature": 1}
        await (await cluster.ask(**whole)).generate(40).fail(reason)
        for _ in range(2):
            await cluster.answer(1, **whole, **again)

    assert bill(story) == expected


def test_whole_replies_that_fail_together_are_no_retries_of_each_other(bill):
    async def story(cluster):
        for each in [await cluster.ask(stream=False) for _ in range(3)]:
            await each.generate(40).fail(Reason.SHUTDOWN)

    assert bill(story) == Counts(3, 30, 0, 120)


class History:
    """Clients that keep their own count, among cores that crash and links that repeat reports."""

    def __init__(self, cluster: Gateways, rng: Random, share_named: float) -> None:
        self.cluster, self.rng, self.share_named, self.due = cluster, rng, share_named, Counts()

    def owe(self, prompt_tokens: int, output_tokens: int) -> None:
        self.due = self.due.plus(Counts(1, prompt_tokens, 0, output_tokens))

    async def ask(self, **fields):
        request, rng = await self.cluster.ask(self.rng.randrange(3), **fields), self.rng

        def cores_to_tell() -> list[int]:
            before, request.at = request.at, rng.randrange(3) if rng.random() < 0.15 else request.at
            return [before] * (rng.random() < 0.15) + [request.at]

        request.cores_to_tell = cores_to_tell
        return request

    async def honest(self) -> AsyncIterator[None]:
        """It has its whole answer in the end. Many ask just the same."""
        rng = self.rng
        fields = {"prompt": [300] * rng.choice([4, 9]), "temperature": (temperature := rng.choice([0, 1]))}
        first = await self.ask(
            **fields, n=(n := rng.choice([1, 1 + 2 * temperature])), seed=rng.getrandbits(40)
        )
        self.owe(len(fields["prompt"]), 100 * n)
        yield
        had = await self.broken(first, may_finish=True)
        name = {"id": first.reply.id} if rng.random() < self.share_named else {}
        for choice, tokens in zip(first.choices, had, strict=False):
            for is_last in [False] * (rng.random() < 0.4 and not choice.has_ended) + [True]:
                yield
                resume = await self.ask(**fields, seed=choice.seed, resume={"token_ids": tokens} | name)
                yield
                if is_last:
                    await resume.finish()
                else:
                    (tokens,) = await self.broken(resume, may_finish=False)

    async def broken(self, request, *, may_finish: bool) -> list[list[int]]:
        """Returns what its client has of each choice, unless it has all."""
        rng, choices = self.rng, range(len(request.choices))
        await request.generate(*(rng.randint(1, 20) for _ in choices)).tell()
        request.generate(*(rng.randint(0, 5) for _ in choices))
        had = list(map(request.tokens, choices))
        request.generate(*(rng.randint(0, 5) for _ in choices))  # These never arrive.
        match rng.choice(["hang-up", "error", "front killed", *["unread", "read"] * may_finish]):
            case "hang-up":
                await request.end()
            case "error":
                await request.fail(Reason.STALLED)
            case "unread":
                await request.finish()
            case "read":
                await request.finish()
                return []
        return had

    async def quitter(self) -> AsyncIterator[None]:
        """Only an id tells its answer from an honest client's that is just the same."""
        rng, is_twin = self.rng, self.share_named == 1
        fields = {"prompt": [300] * 9} if is_twin else {"temperature": 1, "seed": rng.randrange(2)}
        request = await self.ask(**fields, stream=rng.random() < 0.7)
        self.owe(10 - is_twin, tokens := rng.randint(1, 99))
        yield
        await request.generate(tokens).end()

    async def forger(self) -> AsyncIterator[None]:
        """Under the prompt of honest clients, it has a text of its own read."""
        text = self.rng.choices(range(300, 3000), k=self.rng.randint(1, 80))
        request = await self.ask(prompt=[300] * 4, resume={"token_ids": text})
        self.owe(4, tokens := self.rng.choice([100, len(text) + 9]))
        yield
        await (request.finish() if tokens == 100 else request.generate(9).end())


@pytest.mark.long
@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize(
    ("share_named", "forgets"), [(0, False), (0.5, False), (1, False), (0, True), (1, True)]
)
def test_any_history_is_billed_what_its_clients_were_told(bill, seed, share_named, forgets):
    rng, histories, steps = Random(seed), [], count(1)

    async def story(cluster):
        histories.append(history := History(cluster, rng, share_named))
        clients = [
            kind() for kind in rng.choices([history.honest, history.quitter, history.forger], [4, 1, 1], k=60)
        ]
        while clients:
            if await anext(client := rng.choice(clients[:12]), "done") == "done":
                clients.remove(client)
            if rng.random() < 0.04:
                await cluster.crash(rng.randrange(3))
            if forgets and next(steps) % 40 == 0:
                await cluster.forget_finished()

    assert bill(story) == histories[0].due
