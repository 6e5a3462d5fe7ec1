"""Draw every gap of every stream through a run of `hold`, with its faults marked.

    python -m experiments.twins.timeline OUT.png RECORDS FAULTS

FAULTS has a JSON object a line, with `name`, `began_s` and `ended_s`.
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

from experiments.twins.plot import draw
from relay.testbed.traffic.record import read_records

if __name__ == "__main__":
    out, records_path, faults_path = map(Path, sys.argv[1:])
    records = read_records(records_path)
    zero_s = min(record.sent_s for record in records)
    figure, axes = plt.subplots(figsize=(12, 4.5), layout="constrained")
    draw(axes, [[at_s - zero_s for at_s, _ in record.arrivals] for record in records])
    for fault in map(json.loads, faults_path.read_text().splitlines()):
        from_s, until_s = fault["began_s"] - zero_s, fault["ended_s"] - zero_s
        axes.axvspan(from_s, until_s, color="tab:red", alpha=0.12)
        axes.text(from_s, 19, fault["name"], rotation=90, ha="right", va="top", fontsize="small")
    axes.set(xlabel="seconds; a dot for each gap of each stream, where it ends")
    figure.savefig(out, dpi=100)
