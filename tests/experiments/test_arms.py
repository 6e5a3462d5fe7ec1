"""The benchmark arms reach into the ring, so a change there can quietly spoil a published figure."""

import pytest

from experiments.failures.trials import Figures, Trial, run_on
from experiments.traced.record import Trace
from experiments.traced.ring import Shares
from experiments.traced.synthetic import coin_flips
from relay.testbed.traffic.workload import Request

SHARES = Shares(0.7, 0.1)


def traces(streams: int, rate: float) -> list[Trace]:
    requests = [Request(str(n), n / 50, "tenant", "", 64, 1, 1, n) for n in range(streams)]
    return coin_flips([Trace(request, [0] * 8, [0] * 64, None) for request in requests], rate)


def measure(arm: str, rate: float, streams: int = 1, **changes: object) -> Figures:
    return run_on(traces(streams, rate), SHARES, Trial(arm, "", synthetic_rate=rate, **changes))


def test_an_early_reject_costs_the_repair_arm_three_trips() -> None:
    off, window, repair = (measure(arm, 1e-9)["median"] for arm in ("off", "window", "repair"))

    assert window / off == pytest.approx(1, abs=0.02)
    assert repair / off == pytest.approx(1 / 3, abs=0.04)


def test_only_the_fence_drops_stale_windows_behind_a_pause() -> None:
    fenced, unfenced = (measure("adaptive", 0.6, 20, perth="pausing", fence=on) for on in (True, False))

    assert fenced["fenced_rows"] > 3 * unfenced["fenced_rows"]
