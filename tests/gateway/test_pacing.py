"""A thread that goes through rows gives way to the event loop."""

import asyncio

import pytest

from relay.accounts import pacing
from relay.accounts.pacing import ROWS_A_TURN, in_background, paced

pytestmark = pytest.mark.untimed


def test_all_threads_together_take_one_turn_for_each_pass_of_the_loop(monkeypatch):
    monkeypatch.setattr(pacing, "LONGEST_WAIT_S", 600)
    monkeypatch.setattr(pacing, "RESTS_A_WAIT", 0)
    threads, rows, seen = 4, 50 * ROWS_A_TURN, list[int]()

    async def story() -> None:
        working = asyncio.gather(
            *(in_background(lambda: seen.extend(paced(range(rows)))) for _ in range(threads))
        )
        passes = 0
        while not working.done():
            await asyncio.sleep(0)
            passes += 1
            assert len(seen) <= (passes + threads + 1) * ROWS_A_TURN

    asyncio.run(story())
    assert len(seen) == threads * rows


def test_rows_never_wait_outside_the_background():
    async def story() -> list[int]:
        await in_background(list)
        return list(paced(range(1000 * ROWS_A_TURN)))  # On the loop itself, which could not pass meanwhile.

    assert len(asyncio.run(story())) == 1000 * ROWS_A_TURN
