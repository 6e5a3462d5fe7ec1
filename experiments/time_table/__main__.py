"""Starts a ring in the four cities, loads it, and prints the figures of journal/where-the-time-goes.md.

    python -m experiments.time_table FOLDER_OF_A_MODEL "COMMAND --url" --threads 7 -- OPTIONS OF relay up

The command is given a URL, and keeps `--streams` streamed requests in flight. Shares and rates are of the
`--window-s` before the last token. The limit is right only for a dense model with plain attention.

`w:` marks waiting: for a batch on the `wire`, for a stage before that is `busy` or `idle`, and at the first
stage with rows that the budget has `held`, or `norows`. A `call` is of all a stage's layers, or of one.
"""

import asyncio
import json
import math
import os
import shlex
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Any

import numpy as np
import typer

from experiments.time_table.peaks import peaks
from experiments.time_table.requests import Request, record
from relay.backend.footprint import multiplied_weights
from relay.model.checkpoint import open_checkpoint
from relay.model.config import Config

GRAIN_S, MILESTONE_TOKENS = 1e-4, 50

Span = dict[str, Any]
Window = tuple[float, float]


@contextmanager
def ring(folder: Path, port: int, options: list[str]) -> Iterator[None]:
    (profile := folder / "delays.toml").write_text("[delays]\nhops_ms = [20, 50, 60, 30]\n")
    command = [
        sys.executable,
        "-m",
        "relay",
        "up",
        "--profile",
        profile,
        "--spares",
        "0",
        "--port",
        str(port),
    ]
    probed = os.environ | {"PROBE": str(folder), "PYTHONPATH": str(Path(__file__).with_name("probe"))}
    with subprocess.Popen([*command, "--state-dir", folder / "state", *options], env=probed, stdout=2) as up:
        try:
            while up.poll() is None:
                with suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/health", timeout=5):
                    break
                time.sleep(0.2)
            assert up.poll() is None, "relay up has ended"
            yield
        finally:
            up.terminate()


def of(spans: list[Span], kind: str, window: Window = (0, math.inf)) -> list[Span]:
    return [span for span in spans if span["kind"] == kind and window[0] <= span["began_s"] < window[1]]


def length_s(span: Span) -> float:
    return span["ended_s"] - span["began_s"]


def during(spans: list[Span], window: Window) -> np.ndarray:
    """For each instant of the window, whether one of the spans is open."""
    is_open = np.zeros(int((window[1] - window[0]) / GRAIN_S), bool)
    for span in spans:
        start, stop = (max(round((span[end] - window[0]) / GRAIN_S), 0) for end in ("began_s", "ended_s"))
        is_open[start:stop] = True
    return is_open


def attention_share(spans: list[Span], window: Window) -> float:
    """Of the layers' time, in the steps whose attention was run again."""
    steps = [span for span in spans if span["kind"] in ("layers", "replay") and span["began_s"] > window[0]]
    pairs = [(step, again) for step, again in pairwise(steps) if again["kind"] == "replay"]
    return sum(length_s(again) * step["layers"] for step, again in pairs) / sum(length_s(s) for s, _ in pairs)


def shares(spans: list[Span], before: list[Span] | None, window: Window) -> dict[str, float]:
    """`before` is the stage before, if this is not the first."""
    kinds = "layers", "readout", "drafter", "disk", "replay", "waiting"
    found = {kind: during(of(spans, kind), window).mean() for kind in kinds}
    found["python"] = 1 - sum(found.values())
    found["attention"] = found["layers"] * attention_share(spans, window)
    found["products"] = found.pop("layers") - found["attention"]
    waiting = during(of(spans, "waiting"), window)
    if before:
        on_wire, is_idle = during(of(spans, "wire"), window), during(of(before, "waiting"), window)
        found["w:wire"] = (waiting & on_wire).mean()
        found["w:busy"], found["w:idle"] = (
            (waiting & ~on_wire & each).mean() for each in (~is_idle, is_idle)
        )
    else:
        found["w:held"] = during([span for span in of(spans, "waiting") if span["held"]], window).mean()
        found["w:norows"] = waiting.mean() - found["w:held"]
    del found["waiting"]
    return found


def print_stages(stages: list[list[Span]], window: Window) -> None:
    for number, spans in enumerate(stages):
        found, steps = (
            shares(spans, stages[number - 1] if number else None, window),
            of(spans, "layers", window),
        )
        first, *_, last = of(spans, "usage", window)
        loop, cpu, disk = (
            (last[k] - first[k]) / (last["began_s"] - first["began_s"]) for k in ("loop_s", "cpu_s", "disk")
        )
        print(
            f"stage {number}, {len(of(spans, 'loading')[-1]['range'])} layers, %:",
            *(f"{kind} {100 * share:.1f}" for kind, share in found.items() if share >= 0.0005),
            f"| loop {100 * loop:.1f}, {cpu:.1f} cores, {disk / 1e6:.0f} MB/s,",
            f"call {np.mean([step['rows'] for step in steps]):.0f} rows",
            f"{1e3 * np.mean([*map(length_s, steps)]):.0f} ms",
        )


def print_limit(stages: list[list[Span]], config: Config, threads: int, window: Window) -> None:
    """Every row is multiplied at the peak, and each step reads its streams' 16-bit keys and values once."""
    steps, seconds = [step for spans in stages for step in of(spans, "layers", window)], window[1] - window[0]
    rows, slots = (sum(step[count] * step["layers"] for step in steps) for count in ("rows", "slots"))
    sampled = sum(span["rows"] for span in of(stages[-1], "readout", window))
    operations = 2 * (rows * multiplied_weights(config) + sampled * config.vocabulary * config.width)
    kv_bytes, wire = slots * 2 * 2 * config.key_heads * config.head_width, of(stages[1], "wire", window)
    operations_per_s, bytes_per_s = peaks(threads * len(stages))
    print(
        f"a second: {rows / config.layers / seconds:.0f} rows, {sampled / seconds:.0f} sampled,",
        f"{sum(span['drafts'] for span in wire) / seconds:.0f} drafts,",
        f"{8e-6 * sum(span['bytes'] for span in wire) / seconds:.0f} Mbit;",
        f"peaks {operations_per_s / 1e12:.2f} TOP/s, {bytes_per_s / 1e9:.0f} GB/s;",
        f"least s: products {operations / operations_per_s:.1f}, KV {kv_bytes / bytes_per_s:.1f}",
    )


def spread(values: list[float], percents: tuple[int, ...] = (50, 90, 100)) -> str:
    return "/".join(f"{np.percentile(values, each, method='higher'):.3g}" for each in percents)


def print_requests(requests: list[Request], streams: int, window: Window) -> None:
    wave, began_s = requests[:streams], requests[0].sent_s
    for count in 1, MILESTONE_TOKENS:
        times_s = [each.reached_s(count) - began_s for each in wave]
        print(
            f"token {count} of the first wave, 50/90/100%: {spread(times_s)}, {times_s.count(math.inf)} never"
        )
    started = sorted(
        (each for each in requests if each.tokens_s), key=lambda each: each.tokens_s[0] - each.sent_s
    )
    gaps_s = [b - a for each in started for a, b in pairwise(each.tokens_s) if a >= window[0]]
    print(
        f"50/99%: first token {spread([each.tokens_s[0] - each.sent_s for each in started], (50, 99))},",
        f"gap {spread(gaps_s, (50, 99))}; {len(requests)} requests,",
        f"{len(requests) - len(started)} unstarted;",
        f"prompt {spread([each.prompt_tokens for each in started], (50, 99))}",
    )
    print("slowest first tokens, wait/sent/prompt/requests ahead:", end="")
    for each in started[-4:]:
        ahead = sum(other.sent_s < each.sent_s < other.reached_s(1) for other in requests)
        print(
            f" {each.reached_s(1) - each.sent_s:.1f}/{each.sent_s - began_s:.0f}"
            f"/{each.prompt_tokens}/{ahead}",
            end="",
        )
    print()


def main(
    model: Path,
    load: str,
    options: Annotated[list[str], typer.Argument()],
    threads: int = 7,
    streams: int = 300,
    window_s: float = 60,
    port: int = 16000,
) -> None:
    with tempfile.TemporaryDirectory() as name:
        began_s = time.monotonic()
        with ring(Path(name), port, ["--model", str(model), "--threads", str(threads), *options]):
            healthy_s = time.monotonic() - began_s
            requests = asyncio.run(record(port, shlex.split(load)))
        logs = [[json.loads(line) for line in path.open()] for path in Path(name).glob("*.jsonl")]
    stages = sorted(logs, key=lambda spans: of(spans, "loading")[-1]["range"])
    ended_s = max(each.tokens_s[-1] for each in requests if each.tokens_s)
    window = ended_s - window_s, ended_s
    loads = [max(of(spans, "loading"), key=length_s) for spans in stages]
    print("loading:", *(f"{s['began_s'] - began_s:.1f}-{s['ended_s'] - began_s:.1f}" for s in loads), end="")
    print(f"; healthy at {healthy_s:.1f}")
    print_requests(requests, streams, window)
    print_stages(stages, window)
    print_limit(stages, open_checkpoint(model).config, threads, window)


if __name__ == "__main__":
    typer.run(main)
