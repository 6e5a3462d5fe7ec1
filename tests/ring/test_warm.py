import gc

from numba.core.dispatcher import Dispatcher

from relay.backend.interface import Sampling
from relay.ring.messages import Job
from relay.worker.warm import warm
from tools.simulator import Simulation
from tools.simulator.models import toy_checkpoint


def test_no_step_waits_for_a_kernel_to_be_compiled():
    """One that took seconds would stall every stream."""
    warm()
    gc.unfreeze()  # A run of seeds in this process may have hidden them from the collector.
    gc.unfreeze()  # An earlier test may have frozen them, which would hide them from `get_objects`.
    kernels = [each for each in gc.get_objects() if type(each).__name__ == "CPUDispatcher"]
    assert kernels and all(isinstance(kernel, Dispatcher) for kernel in kernels)
    before = {kernel: len(kernel.signatures) for kernel in kernels}

    sim = Simulation(checkpoint=toy_checkpoint())
    for seed in range(3):
        sim.submit_job(Job("tenant", (5, 6, 7) * (1 + 20 * seed), 40, Sampling(seed, temperature=0.5 * seed)))
    sim.finish()

    assert sim.statuses[0].tally.accepted
    assert [kernel for kernel in kernels if len(kernel.signatures) > before[kernel]] == []
