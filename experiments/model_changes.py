"""What stock clients see, through a front, as a model is replaced with a fault at each step in turn.

python -m experiments.model_changes [--clients 12] [--steps moving,switched] [--victims gateway,coordinators]
"""

import argparse
import time
from contextlib import closing
from itertools import cycle, pairwise, product
from pathlib import Path

from relay.model.checkpoint import TOY
from relay.options import listed
from relay.system.processes import temporary_folder
from tests.agent.changing import SIBLING, STEPS, TOKENS, VICTIMS, Changing, harmed_by_change
from tests.gateway.stock_clients import stock_load
from tools.machines import Machines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clients", type=int, default=12)
    parser.add_argument("--steps", type=listed, default=list(STEPS))
    parser.add_argument("--victims", type=listed, default=VICTIMS)
    parser.add_argument("--folder", type=Path, help="To keep the machines' logs in.")
    given = parser.parse_args()
    with temporary_folder("-relay") as folder, closing(Machines(given.folder or folder)) as machines:
        cluster, models = Changing(machines), pairwise(cycle([TOY, SIBLING]))
        for (step, victim), (old, new) in zip(product(given.steps, given.victims), models, strict=False):
            with stock_load(cluster.front.url, given.clients, TOKENS) as calls:
                began_s, changed_s = time.monotonic(), cluster.replace_despite(new, step, victim)
            harmed = harmed_by_change(calls, old, new, changed_s)
            gap_s = max(b - a for call in calls if call.is_streamed for a, b in pairwise(call.times_s))
            failed, took = [call.error[:200] for call in harmed if call.error], f"{changed_s - began_s:.0f} s"
            counts = f"{len(calls):4} requests, {len(failed)} failed, {len(harmed) - len(failed)} inexact"
            print(f"{step:<9}{victim:<14}{took:>6}{counts:>40}, gap {gap_s:.1f} s", *set(failed), flush=True)


if __name__ == "__main__":
    main()
