"""No test runs most experiments, so at least check that each is listed and that its imports exist."""

import ast
import pkgutil
import re
from pathlib import Path

EXPERIMENTS = Path(__file__).parents[2] / "experiments"


def test_the_readme_lists_every_experiment_and_no_other():
    first_cells = "".join(re.findall(r"^\|([^|]*)", (EXPERIMENTS / "README.md").read_text(), re.MULTILINE))
    listed = set(re.findall(r"`(\w+)(?:\.py|/)`", first_cells))

    assert listed == {path.relative_to(EXPERIMENTS).parts[0].removesuffix(".py") for path in sources()}


def test_all_that_an_experiment_imports_from_relay_exists():
    for path in sources():
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.ImportFrom) and node.module.startswith(("relay", "tools")):
                for alias in node.names:
                    pkgutil.resolve_name(f"{node.module}.{alias.name}")  # It raises if there is none.


def sources() -> list[Path]:
    return sorted(EXPERIMENTS.rglob("*.py"))
