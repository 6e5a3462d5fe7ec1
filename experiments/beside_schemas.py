"""What do other streams lose when a tenth of them are under a schema?

    relay bench --workload steady --speculation adaptive --out plain
    relay bench --workload tenth-schemas --speculation adaptive --out mixed
    python -m experiments.beside_schemas plain mixed

It compares the same 270 requests in both runs.
"""

import statistics
import sys
from pathlib import Path

from relay.testbed.bench.figures import speed
from relay.testbed.traffic.record import read_records


def speeds(folder: str) -> dict[str, float]:
    (path,) = Path(folder).glob("*.jsonl")
    return {record.request.id: speed(record) for record in read_records(path)}


def main() -> None:
    plain, mixed = map(speeds, sys.argv[1:])
    others = plain.keys() & mixed.keys()
    alone, beside = (statistics.median(run[each] for each in others) for run in (plain, mixed))
    under = statistics.median(mixed[each] for each in mixed.keys() - others)
    print(f"{len(others)} others: {alone:.2f} alone, {beside:.2f} beside, {beside / alone - 1:+.1%}")
    print(f"under a schema: {under:.2f} tokens a second")


if __name__ == "__main__":
    main()
