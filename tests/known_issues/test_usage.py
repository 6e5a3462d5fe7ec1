"""Usage that is billed twice, or not at all."""

from collections.abc import Awaitable, Callable
from contextlib import closing
from pathlib import Path

import pytest

from relay.gateway.accounts.database import Database
from relay.gateway.accounts.totals import Counts
from tests.gateway.billed import bill as bill
from tests.gateway.billing import Gateways, total
from tests.gateway.desks import desk_with as desk_with
from tests.gateway.old_pages import plain_pages
from tests.known_issues.marks import known_issue

pytestmark = pytest.mark.untimed

Bill = Callable[[Callable[[Gateways], Awaitable[None]]], Counts]


@known_issue("W381")
def test_a_resume_with_no_id_is_not_taken_for_an_abandoned_twins(bill: Bill) -> None:
    async def story(cluster: Gateways) -> None:
        await (await cluster.ask()).generate(30).end()
        await cluster.answer(resume=(await cluster.answer()).resume(20))

    assert bill(story) == Counts(2, 20, 0, 130)


@known_issue("W382")
def test_a_prompt_is_not_read_again_and_again_for_nothing(bill: Bill) -> None:
    async def story(cluster: Gateways) -> None:
        await (last := await cluster.ask()).generate(1).end()
        for _ in range(10):
            await (last := await cluster.ask(resume=last.resume())).generate(1).end()

    assert bill(story).prompt_tokens > 10


@known_issue("W490")
def test_a_resume_counts_once_if_only_a_gateway_of_0_5_has_its_copy(bill: Bill, tmp_path: Path) -> None:
    async def story(cluster: Gateways) -> None:
        await cluster.answer(resume=(await cluster.answer()).resume(50))

    due = bill(story)
    with closing(Database(tmp_path / "0")) as lost, closing(Database(tmp_path / "old")) as old:
        old.merge(plain_pages(lost))

        assert total(old) == due
