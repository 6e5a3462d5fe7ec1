"""A real model at 8 streams of fresh code: speculation off, as it comes, and with its distilled drafter.

    relay distill --model MODEL --minutes 20
    python -m experiments.real_model.eight_streams MODEL SEED

Each arm is `relay bench` on a fresh cluster. Off is slow and nearly idle, so it runs beside the other two.
"""

import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from relay.options import flags
from relay.system.processes import RELAY
from relay.testbed.traffic.oracle import prepared_oracle
from relay.testbed.traffic.synthetic import find_workload

REQUESTS, STREAMS, TOKENS = 16, 8, 250
PROFILE = "harbourline,layer_step_ms=0,layer_row_us=0"
FIGURES = ("median", "slowest_1pct", "not_looping", "looping_share", "first_token_p99_s")


def prepare(model: Path, seed: int) -> None:
    """Decode the reference, so that no arm competes with that."""
    prepared_oracle(model, find_workload("fresh", seed, REQUESTS, TOKENS))


def run(model: Path, seed: int, speculation: str) -> str:
    with tempfile.TemporaryDirectory() as out:
        load = flags(workload="fresh", seed=seed, streams=REQUESTS, concurrency=STREAMS, max_tokens=TOKENS)
        cluster = flags(model=model, profile=PROFILE, speculation=speculation, out=out)
        subprocess.run([*RELAY, "bench", *load, *cluster], stdout=subprocess.DEVNULL, check=False)
        (found,) = json.loads(Path(out, "results.json").read_text())[0]["arms"][0]["runs"]
    figures = (f"{name} {found['figures'].get(name, 0):.3g}" for name in FIGURES)
    drafter = (next(iter(found["rings"]), None) or {}).get("drafter", speculation)
    return f"{drafter[:42]}: {found['exact']} of {found['requests']} exact, {', '.join(figures)}"


def main(model: Path, seed: int) -> None:
    prepare(model, seed)
    with ThreadPoolExecutor() as pool, tempfile.TemporaryDirectory(dir=model.parent) as elsewhere:
        (as_it_comes := Path(elsewhere, model.name)).hardlink_to(model)  # No drafter lies beside this.
        off = pool.submit(run, model, seed, "off")
        lines = [run(as_it_comes, seed, "adaptive"), run(model, seed, "adaptive"), off.result()]
    print(f"{model.name}, seed {seed}", *lines, sep="\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
