"""What does a ring on separate machines give, to hold against `relay plan`? Both commands print JSON lines.

    python -m experiments.plan_machines watch                      # On each worker's machine, throughout.
    python -m experiments.plan_machines load URL --streams 1 32    # Beside the gateway.

Start the ring with `relay serve MODEL --no-worker --speculation off --kv-disk-gb 0` and `relay join`. Give
`relay plan` the same options on an idle worker's machine. The lines have wall clock times.
"""

import argparse
import asyncio
import json
import time

import httpx
import psutil

from experiments.plan_errors import measure, stages_of


def watch() -> None:
    """Each second: the cores' times so far, stolen time among them, and the worker's resident memory."""
    while True:
        processes = (process.info for process in psutil.process_iter(["cmdline", "memory_info"]))
        workers = [each for each in processes if {"relay", "worker"} <= set(each["cmdline"] or ())]
        resident_gb = sum(each["memory_info"].rss for each in workers if each["memory_info"]) / 1e9
        line = {"at_s": time.time(), "resident_gb": resident_gb} | psutil.cpu_times()._asdict()
        print(json.dumps(line), flush=True)
        time.sleep(1)


def load(url: str, counts: list[int], prompt_tokens: int, windows: int) -> None:
    httpx.get(f"{url}/health", trust_env=False).raise_for_status()
    for streams in counts:
        measured = asyncio.run(measure(url, streams, prompt_tokens, windows))
        layers = {node["site"]: len(range(*node["layers"])) for node in stages_of(url)}
        for window in measured:
            print(json.dumps({"streams": streams, "layers": layers} | window._asdict()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("watch")
    loading = commands.add_parser("load")
    loading.add_argument("url")
    loading.add_argument("--streams", type=int, nargs="+", default=[1, 32])
    loading.add_argument("--prompt-tokens", type=int, default=30)
    loading.add_argument("--windows", type=int, default=3)
    chosen = parser.parse_args()
    if chosen.command == "watch":
        watch()
    else:
        load(chosen.url, chosen.streams, chosen.prompt_tokens, chosen.windows)


if __name__ == "__main__":
    main()
