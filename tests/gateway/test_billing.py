"""Each request is billed by itself, once, for what its client was told (P113, P206)."""

import time
from contextlib import closing
from random import Random

import pytest

from relay.accounts.database import Database
from relay.accounts.totals import LINE, Counts, day_of
from relay.gateway.errors import ApiError
from relay.placement.terms import Reason
from tests.gateway.billed import bill as bill
from tests.gateway.billing import model, pages_for, usage
from tests.gateway.scripted import ScriptedGateway

pytestmark = pytest.mark.untimed

DAY_S = 86_400


def rows_in(folder) -> list:
    with closing(Database(folder)) as database:
        return [row for page in pages_for(database, {}) for _, row in page.entries]


@pytest.fixture
def set_clock(monkeypatch):
    """To so many days ahead."""
    true = time.time
    return lambda days: monkeypatch.setattr(time, "time", lambda: true() + days * DAY_S)


def test_a_resumes_earlier_tokens_are_input_and_only_its_new_ones_are_output(bill):
    async def story(cluster):
        await (broken := await cluster.ask()).generate(30).end()
        await cluster.answer(1, resume=broken.resume(20))

    assert bill(story) == Counts(2, 10 + 30, 0, 30 + 80)


def test_a_resume_is_billed_the_same_whatever_twins_its_answer_has(bill):
    """W381."""

    async def story(cluster):
        await (await cluster.ask()).generate(30).end()
        await cluster.answer(resume=(await cluster.answer()).resume(20))

    assert bill(story) == Counts(3, 10 + 10 + 30, 0, 30 + 100 + 80)


def test_a_prompt_is_not_read_again_and_again_for_nothing(bill):
    """W382."""

    async def story(cluster):
        await (last := await cluster.ask()).generate(1).end()
        for _ in range(10):
            await (last := await cluster.ask(resume=last.resume())).generate(1).end()

    assert bill(story) == Counts(11, sum(range(10, 21)), 0, 11)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("reason", [Reason.SHUTDOWN, Reason.STALLED])
def test_a_reply_that_fails_is_billed_for_its_prefix_even_if_it_is_sent_again(bill, reason, stream):
    async def story(cluster):
        await (await cluster.ask(stream=stream)).generate(30).fail(reason)
        await cluster.answer(stream=stream)

    assert bill(story) == Counts(2, 20, 0, 130)


@pytest.mark.parametrize("resume", [None, {"token_ids": [400] * 5}])
def test_a_request_that_breaks_before_a_new_token_is_free(bill, resume):
    async def story(cluster):
        await (await cluster.ask(resume=resume)).end()
        await (await cluster.ask(resume=resume, stream=False)).fail(Reason.STALLED)

    assert bill(story) == Counts()


@pytest.mark.parametrize(
    ("tokens", "due"), [((0, 3, 0, 0), Counts(1, 10, 0, 3)), ((1, 2, 0, 4), Counts(1, 15, 0, 7))]
)
def test_a_broken_request_pays_once_for_each_prompt_that_had_a_token(bill, tokens, due):
    async def story(cluster):
        await (await cluster.ask(prompt=[[300] * 10, [301] * 5], n=2)).generate(*tokens).end()

    assert bill(story) == due


@pytest.mark.parametrize("ends_at", [0, 1])
@pytest.mark.parametrize(("sent", "due"), [(40, Counts(1, 10, 0, 40)), (0, Counts())])
def test_what_a_shutdown_takes_back_from_a_slow_reader_is_not_billed(bill, ends_at, sent, due):
    async def story(cluster):
        await (slow := await cluster.ask()).generate(100).receipt.settle()
        slow.choices[0].committed_tokens, slow.at = sent, ends_at
        await slow.fail(Reason.SHUTDOWN)

    assert bill(story) == due


def test_a_stream_whose_front_is_killed_counts_as_far_as_its_coordinator_was_told(bill):
    async def story(cluster):
        await (lost := await cluster.ask()).generate(30).tell()
        lost.generate(5)

    assert bill(story) == Counts(1, 10, 0, 30)


def test_requests_that_one_coordinator_served_leave_one_row_however_they_ended(bill, tmp_path):
    async def story(cluster):
        for _ in range(10):
            await (left := await cluster.ask()).generate(10).tell()
            await left.generate(10).end()
            await cluster.answer(resume=left.resume())
            await (await cluster.ask(stream=False)).generate(5).fail(Reason.STALLED)

    due = bill(story)

    assert due == Counts(30, 500, 0, 1050)
    assert not any(row.name.startswith(LINE) for row in rows_in(tmp_path / "0"))


@pytest.mark.parametrize("days", [5, 400, -5])
def test_a_clock_that_was_wrong_loses_nothing_afterwards(bill, set_clock, days):
    """L1200."""

    async def story(cluster):
        for offset in (0, days, 2 * days, 3 * days, 4 * days, 0):
            set_clock(offset)
            await (await cluster.ask()).generate(20).end()
            await cluster.answer()

    assert bill(story) == Counts(12, 120, 0, 720)


def test_a_request_that_coordinators_put_under_different_days_counts_once_under_the_first(
    bill, set_clock, tmp_path
):
    async def story(cluster):
        set_clock(-5)
        await (carried := await cluster.ask()).generate(30).tell()
        set_clock(0)
        carried.at = 1
        await carried.finish()

    assert bill(story) == Counts(1, 10, 0, 100)
    with closing(Database(tmp_path / "0")) as database:
        assert usage(database, since=day_of(time.time(), -2)) == []
        assert [row.output_tokens for row in usage(database, until=day_of(time.time(), -2))] == [100]


@pytest.mark.parametrize("seed", range(5))
def test_the_total_is_what_clients_were_told_whichever_coordinators_are_lost(bill, seed):
    rng, told = Random(seed), []

    async def story(cluster):
        for _ in range(25):
            resumed = rng.choice([0, 0, 7])
            resume = {"token_ids": [400] * resumed} if resumed else None
            request = await cluster.ask(rng.randrange(3), stream=rng.random() < 0.7, resume=resume)
            request.coordinators_to_tell = lambda: rng.choices(
                range(3), [8, 1, 1], k=rng.choice([1, 1, 1, 2])
            )
            for _ in range(rng.randint(1, 3)):
                await request.generate(rng.randint(1, 20)).tell()
                if rng.random() < 0.1:
                    await cluster.crash(rng.randrange(3))
            await rng.choice([request.finish, request.end, lambda: request.fail(Reason.STALLED)])()  # noqa: B023
            told.append(Counts(1, 10 + resumed, 0, len(request.tokens()) - resumed))

    assert bill(story) == Counts(*map(sum, zip(*told, strict=True)))


def test_an_id_that_relay_did_not_give_is_refused(bill):
    with pytest.raises(ApiError, match="an id that no reply"):
        bill(lambda cluster: cluster.ask(resume={"token_ids": [], "id": "order-81"}))


class Billed(ScriptedGateway):
    async def settle(self, report, bill) -> bool:
        self.line = report.line
        return True


CHAT = {"messages": [{"role": "user", "content": "hello"}]}
BODIES_AND_COUNTS = {
    "/v1/completions": ({"prompt": "hello"}, "prompt_tokens", "completion_tokens"),
    "/v1/chat/completions": (CHAT, "prompt_tokens", "completion_tokens"),
    "/v1/messages": (CHAT | {"max_tokens": 50}, "input_tokens", "output_tokens"),
    "/v1/responses": ({"input": "hello"}, "input_tokens", "output_tokens"),
    "/completion": ({"prompt": "hello"}, "tokens_evaluated", "tokens_predicted"),
}


@pytest.mark.parametrize("path", BODIES_AND_COUNTS)
def test_a_resumes_usage_says_what_it_is_billed_in_every_dialect(path):
    (body, *names), gateway = BODIES_AND_COUNTS[path], Billed(model())
    gateway.says("a few more words than these")

    def counts(**fields) -> list[int]:
        reply = gateway.http.post(path, json=body | {"seed": 1} | fields).raise_for_status().json()
        told = [reply.get("usage", reply)[name] for name in names]
        assert told == [gateway.line.prompt_tokens, gateway.line.output_tokens]
        return told

    prompt, output = counts()
    resume = {"token_ids": gateway.tokens[:3], "system_fingerprint": model().system_fingerprint}

    assert counts(resume=resume) == [prompt + 3, output - 3]
