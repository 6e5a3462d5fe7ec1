"""Relay and `llama-server` in turn, on the same cores and the same file, over HTTP, with no speculation.

    python -m experiments.large_models.compare MODEL.gguf LLAMA_CPP/build/bin/llama-server

Each run starts a fresh server. `--llama` may be repeated with other settings: each case is then judged
against whichever was best at it. Relay's outputs are compared with the reference, or with `--record` are kept
for `speed --check`. See `speed` for the cases.
"""

import argparse
import os
import shlex
import statistics
import tempfile
import time
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import httpx
import psutil

from experiments.large_models.speed import CASES, Result, count_exact, measure, record
from relay.system.processes import LOOPBACK, RELAY, Ports, ProcessGroup, last_line, wait_until

START_TIMEOUT_S = 900
# One pool of slots that any stream may use, and no copies of old prompts kept beside it.
LLAMA_SETTINGS = "--parallel 32 --ctx-size 8192 --kv-unified --cache-ram 0"


class Run(NamedTuple):
    start_s: float
    resident_gb: float  # Of all its processes after the last case, mapped files included.
    results: dict[str, Result]


def is_healthy(url: str) -> bool:
    try:
        return httpx.get(f"{url}/health", trust_env=False).is_success
    except httpx.TransportError:
        return False


def resident_gb(pid: int) -> float:
    parent = psutil.Process(pid)
    return sum(each.memory_full_info().pss for each in (parent, *parent.children(recursive=True))) / 1e9


def run_server(command: list[str], cores: list[int], cases: list[str], log: Path) -> Run:
    with closing(Ports()) as ports, closing(ProcessGroup()) as group:
        port, began_s = ports.reserve(), time.monotonic()
        url, pinned = f"http://{LOOPBACK}:{port}", ["taskset", "--cpu-list", ",".join(map(str, cores))]
        server = group.spawn([*pinned, *command, "--threads", str(len(cores)), "--port", str(port)], log)
        wait_until(lambda: server.poll() is not None or is_healthy(url), START_TIMEOUT_S)
        start_s = time.monotonic() - began_s
        if not is_healthy(url):
            raise SystemExit(f"{shlex.join(command)} did not start: {last_line(log)}")
        results = measure(url, cases, seed=0)
        return Run(start_s, resident_gb(server.pid), results)


def describe(run: Run) -> str:
    speeds = ", ".join(f"{case} {result.tokens_per_s:.1f}" for case, result in run.results.items())
    return f"start {run.start_s:.1f} s, resident {run.resident_gb:.2f} GB; tokens/s: {speeds}"


def print_ratios(runs: dict[str, list[Run]], cases: list[str]) -> None:
    for case in cases:
        ours, *theirs = (
            statistics.median(run.results[case].tokens_per_s for run in each) for each in runs.values()
        )
        print(f"{case}: {ours / max(theirs):.2f} times llama.cpp's best")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("llama_server")
    parser.add_argument("--llama", action="append", help="As in --llama='--no-repack --flash-attn off'.")
    parser.add_argument("--relay", default="", help="As in --relay='--memory-gb 30'.")
    parser.add_argument("--cases", nargs="+", default=CASES)
    parser.add_argument("--cores", nargs="+", type=int, default=sorted(os.sched_getaffinity(0))[-8:])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--record", type=Path, help="Append each of Relay's requests and its tokens.")
    chosen = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        relay = [*RELAY, "serve", str(chosen.model), "--speculation", "off", "--state-dir", f"{folder}/state"]
        relay += [
            "--kv-disk-gb",
            "0",
            *shlex.split(chosen.relay),
        ]  # Or later runs would find the prompts stored.
        llama = [chosen.llama_server, "--model", str(chosen.model), *shlex.split(LLAMA_SETTINGS)]
        commands = {"Relay": relay}
        commands |= {f"llama.cpp {extra}": llama + shlex.split(extra) for extra in chosen.llama or [""]}
        runs: dict[str, list[Run]] = {name: [] for name in commands}
        for _ in range(chosen.repeats):
            for name, command in commands.items():
                runs[name].append(run_server(command, chosen.cores, chosen.cases, Path(folder, "server.log")))
                print(f"{name}: {describe(runs[name][-1])}", flush=True)
    print_ratios(runs, chosen.cases)
    answered = [each for run in runs["Relay"] for result in run.results.values() for each in result.answered]
    if chosen.record:
        record(chosen.record, answered)
    else:
        print(f"{count_exact(chosen.model, answered)} of Relay's {len(answered)} outputs are exact")


if __name__ == "__main__":
    main()
