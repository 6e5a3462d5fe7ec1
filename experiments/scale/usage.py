"""What one machine of the cluster uses, sampled while it serves."""

import json
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from statistics import median

import msgspec
import psutil
from msgspec import Struct

from relay.testbed.traffic.workload import read_lines

SUFFIX = ".usage.jsonl"
EVERY_S = 2
# By subcommand.
PROGRAMS = {"worker": "worker", "gateway": "gateway", "front": "front", "serve": "agent", "join": "agent"}


class Sample(Struct):
    at_s: float
    role: str
    processor_s: dict[str, float]  # So far: of each of Relay's programs, and of the whole machine.
    resident_mb: float
    sent_mbit: float


def watch(state_dir: Path, out: Path) -> None:
    """Until it is stopped."""
    with out.open("wb", buffering=0) as file:
        while True:
            file.write(msgspec.json.encode(_sample(state_dir)) + b"\n")
            time.sleep(EVERY_S)


def _sample(state_dir: Path) -> Sample:
    times, resident_bytes = psutil.cpu_times(), 0
    processor_s = defaultdict(float, machine=times.user + times.system + times.irq + times.softirq)
    for process in psutil.process_iter():
        with suppress(psutil.Error):
            if program := _program(process.cmdline()):
                processor_s[program] += sum(process.cpu_times()[:2])
                resident_bytes += process.memory_info().rss
    sent_bytes = max(c.bytes_sent for name, c in psutil.net_io_counters(pernic=True).items() if name != "lo")
    role = "gateway" if "gateway" in processor_s else _workers_role(state_dir / "logs" / "worker.log")
    return Sample(time.time(), role, processor_s, resident_bytes / 1e6, sent_bytes * 8e-6)


def _program(command: list[str]) -> str | None:
    if command and command[0].endswith("/etcd"):
        return "etcd"
    return next((PROGRAMS.get(b) for a, b in pairwise(command) if a.endswith("relay")), None)


def _workers_role(log: Path) -> str:
    lines = log.read_text().splitlines() if log.exists() else []
    stage = json.loads(next((line for line in reversed(lines) if '"assigned"' in line), "{}")).get("stage")
    return "spare" if stage is None else f"stage {stage}"


def describe_usage(folder: Path, from_s: float, to_s: float) -> Iterator[str]:
    """A line for each role: the median machine's figures, and the busiest's."""
    by_role, relays_cores = defaultdict(list), 0.0
    for path in folder.rglob(f"*{SUFFIX}"):
        if len(samples := [each for each in read_lines(path, Sample) if from_s <= each.at_s <= to_s]) > 1:
            by_role[samples[-1].role].append(rates := _rates(samples[0], samples[-1]))
            relays_cores += rates["machine"]
    for role, machines in sorted(by_role.items()):
        columns = {name: [each.get(name, 0) for each in machines] for name in machines[0]}
        cells = (f"{name} {median(values):.2f}, {max(values):.2f}" for name, values in columns.items())
        yield f"{len(machines)} x {role}: {'; '.join(cells)}"
    yield f"cores in use on all of these machines: {relays_cores:.1f}"


def _rates(first: Sample, last: Sample) -> dict[str, float]:
    span_s = last.at_s - first.at_s
    cores = {
        name: (used - first.processor_s.get(name, 0)) / span_s for name, used in last.processor_s.items()
    }
    return cores | {"GB": last.resident_mb / 1e3, "Mbit/s": (last.sent_mbit - first.sent_mbit) / span_s}
