"""Runs `relay bench` once with every worker timed, and prints mean milliseconds.

python -m experiments.timeline [--profile harbourline] [OTHER OPTIONS OF relay bench]
"""

import argparse
import json
import os
import subprocess
import tempfile
from bisect import bisect
from collections import defaultdict
from pathlib import Path
from statistics import fmean

from relay.system.processes import RELAY
from relay.testbed.profile import load_profile

SPAN_S = 28  # The end of each trace, which leaves out the start of the load.
WORK = ("schedule", "layers", "step", "drafter", "receive", "read", "send", "garbage")


class Stage:
    def __init__(self, events: list, stop_s: float) -> None:
        self.calls = defaultdict(list)
        for name, *call in events:
            if stop_s - SPAN_S < call[0] < stop_s:
                self.calls[name].append(call)
        self.steps = [(start_s, began_s) for start_s, _, began_s in self.calls["step"] if began_s]
        reads_s = [start_s for start_s, *_ in self.calls["read"]]
        # Each of these goes by a batch's serial.
        self.delivered_s = {serial: start_s for start_s, _, serial in self.calls["deliver"] if serial}
        self.read_s = {n: reads_s[bisect(reads_s, at_s) - 1] for n, at_s in self.delivered_s.items()}
        self.sent_s = {serial: end_s for _, end_s, serial in self.calls["send"] if serial}
        self.ended_s = dict(detail for *_, detail in self.calls["finish"])
        self.began_s = {
            serial: self.steps[bisect(self.steps, (start_s,)) - 1][1]
            for start_s, _, (serial, _) in self.calls["finish"]
        }

    def modelled_ms(self, part: int) -> float:
        return 1e3 * sum(least[part] for *_, least in self.calls["modelled"]) / len(self.steps)

    def work_ms(self, name: str) -> float:
        return 1e3 * sum(end_s - start_s for start_s, end_s, _ in self.calls[name]) / len(self.steps)


def between_ms(earlier: dict[int, float], later: dict[int, float]) -> float:
    """The few that the span has cut in two are left out."""
    spans_s = [later[serial] - at_s for serial, at_s in earlier.items() if serial in later]
    return 1e3 * fmean(span_s for span_s in spans_s if abs(span_s) < 1)


def report(stages: list[Stage], hops_ms: tuple[float, ...]) -> None:
    first = stages[0]
    cycle_ms, modelled_ms = 1e3 * SPAN_S / len(first.steps), first.modelled_ms(0) + first.modelled_ms(1)
    print(f"first stage's cycle {cycle_ms:.2f}, modelled {modelled_ms:.2f}")
    print(f"trip, from a step's start to its verdicts {between_ms(first.began_s, first.delivered_s):.1f}")
    for stage, following, hop_ms in zip(stages, [*stages[1:], first], hops_ms, strict=True):
        parts = {
            "queue": 0 if stage is first else between_ms(stage.delivered_s, stage.began_s),
            "step": between_ms(stage.began_s, stage.ended_s),
            "modelled": stage.modelled_ms(0),
            "sending": between_ms(stage.ended_s, stage.sent_s),
            "beyond the hop's delay": between_ms(stage.sent_s, following.read_s) - hop_ms,
            "receiving": between_ms(following.read_s, following.delivered_s),
        }
        print(f"stage {stages.index(stage)}:", ", ".join(f"{name} {ms:.2f}" for name, ms in parts.items()))
        print("  real work a step:", ", ".join(f"{name} {stage.work_ms(name):.2f}" for name in WORK))


def main() -> None:
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--profile", default="harbourline")
    parser.add_argument("--speculation", default="adaptive")
    ours, others = parser.parse_known_args()
    others += [f"--profile={ours.profile}", f"--speculation={ours.speculation}"]
    with tempfile.TemporaryDirectory() as folder:
        environment = os.environ | {"TIMELINE": folder, "PYTHONPATH": str(Path(__file__).parent)}
        bench = [*RELAY, "bench", "--out", f"{folder}/out", *others]
        subprocess.run(bench, env=environment, check=True)
        paths = [Path(folder, f"{site}.json") for site in load_profile(ours.profile).sites]
        traces = [json.loads(path.read_text()) for path in paths]
    stop_s = min(events[-1][1] for events in traces)
    report([Stage(events, stop_s) for events in traces], load_profile(ours.profile).hops_ms)


if __name__ == "__main__":
    main()
