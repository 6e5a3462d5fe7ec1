"""What a spare claims of itself costs no stage its place."""

from tools.simulator import Simulation


def test_a_spare_that_lies_about_its_site_evicts_no_stage():
    sim = Simulation()
    before = sim.plans

    sim.start_worker("perth-liar", "perth")
    sim.workers["perth-liar"].process.site = "sydney"  # Beside the gateway, so Perth's stage seems late.
    sim.run_for(40)

    assert sim.plans == before
