"""The planner mends a ring, and completes it, whatever else keeps happening."""

from functools import partial

from tests.simulator.test_overload import cluster, job


def test_a_dead_stage_is_replaced_although_the_gateways_own_links_keep_dropping():
    sim = cluster(40e-6)
    far = [name for name in sim.workers if not name.startswith("sydney")]
    paths = [path for name in far for path in (("gateway-0", name), (name, "gateway-0"))]
    for number in range(50):
        sim.clock.after(5 + 1.8 * number, partial(sim.network.cut, paths))
        sim.clock.after(5 + 1.8 * number + 0.6, partial(sim.network.mend, paths))
    stream = sim.submit_job(job(sim.rng, "a", 10, 100), after_s=5, retries=False)
    sim.run_for(10)
    before = [sim.stage(stage) for stage in range(4)]

    sim.crash(before[2], power_loss=True)
    sim.finish()

    assert stream.tokens == sim.unsplit(stream.job)
    assert [sim.stage(stage) == name for stage, name in enumerate(before)] == [True, True, False, True]
