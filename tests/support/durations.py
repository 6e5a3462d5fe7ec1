"""About how long each test takes. It decides only the order of the tests, so it may be out of date.

make test-long ARGS=--junitxml=build/long.xml
python -m tests.support.durations build/long.xml
"""

import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean
from xml.etree import ElementTree

import pytest

FILE = Path(__file__).with_suffix(".json")
LISTED_FROM_S, USUAL_S = 5, 0.2
USUAL_LONG_S = 2
SECONDS: dict[str, int] = json.loads(FILE.read_text())  # By the name of the function, for one of its cases.


def expected_s(item: pytest.Function) -> float:
    return SECONDS.get(item.originalname, USUAL_LONG_S if item.get_closest_marker("long") else USUAL_S)


def record(report: Path) -> None:
    times_s = defaultdict(list)
    for case in ElementTree.parse(report).iter("testcase"):
        times_s[case.attrib["name"].partition("[")[0]].append(float(case.attrib["time"]))
    seconds = {name: round(mean(each)) for name, each in times_s.items() if mean(each) >= LISTED_FROM_S}
    FILE.write_text(json.dumps(seconds, indent=0, sort_keys=True) + "\n")


if __name__ == "__main__":
    record(Path(sys.argv[1]))
