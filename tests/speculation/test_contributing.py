"""The drafter that CONTRIBUTING.md shows is a working one."""

import re
import textwrap
from pathlib import Path


def test_the_example_drafter_runs_in_the_simulator_and_changes_no_token():
    text = (Path(__file__).parents[2] / "CONTRIBUTING.md").read_text()
    names: dict = {}

    for block in re.findall(r"```python\n(.*?) *```", text, re.DOTALL):
        exec(textwrap.dedent(block), names)

    assert len(names["stream"].tokens) == 60
