"""A choice that was admitted for its replay is not admitted again to go on."""

from contextlib import closing

from relay.backend.interface import Sampling
from relay.front.reply.replay import check_replay, replay_of
from relay.front.streams.pending_requests import Bill, Item
from relay.gateway.protocol.bills import Label
from relay.gateway.protocol.grants import digest_of_job
from relay.ring.messages import Job
from tools.simulator import Simulation

JOB = Job("a", (1, 2), 20, Sampling(1, logprobs=2), speculate=False)


def test_a_replays_grant_is_good_for_its_job():
    assert digest_of_job(replay_of(JOB, (7,), is_scored=False)) == digest_of_job(JOB)


def test_a_front_that_has_begun_to_drain_goes_on_after_a_replay(monkeypatch):
    sim = Simulation(front_count=1)
    first = sim.submit_job(JOB)
    sim.finish()
    (front,), resumed = sim.fronts.values(), tuple(first.tokens[:9])

    async def resume() -> None:
        item = Item(Bill(Label("serial")), lambda: None)
        with closing(await front.start(replay_of(JOB, resumed, is_scored=False), (), item=item)) as replay:
            await check_replay(replay, resumed)
        monkeypatch.setattr(type(front), "refuses", True)
        with closing(await front.start(JOB, resumed, item=item)) as rest:
            await check_replay(rest, tuple(first.tokens[9:]))

    resuming = front.process.loop.create_task(resume())
    sim.run_until(resuming.done)

    assert resuming.exception() is None
