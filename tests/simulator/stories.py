"""Faults and checks that the simulator's stories share."""

from itertools import pairwise

from tools.simulator import Simulation


def assert_exact_and_freed(sim: Simulation) -> None:
    sim.finish()
    assert [stream.tokens for stream in sim.streams] == [sim.unsplit(stream.job) for stream in sim.streams]
    sim.run_until(
        lambda: not any(w.used_pages for w in sim.workers.values() if w.process.running), limit_s=20
    )


def assert_unnoticed(sim: Simulation, longest_gap_s: float) -> None:
    """No client saw an error, had to resume, or waited long."""
    assert_exact_and_freed(sim)
    for stream in sim.streams:
        assert (stream.failures, stream.resumes) == ([], 0)
        assert max(later - earlier for earlier, later in pairwise(stream.arrivals_s)) < longest_gap_s


def isolate(sim: Simulation, name: str) -> None:
    sim.network.cut([(name, None), (None, name)])


def pause(sim: Simulation, name: str) -> None:
    sim.node(name).process.pause()
