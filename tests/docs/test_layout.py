"""No folder of the source is crowded, lint excuses no import, and no test file depends on another."""

import re
import tomllib
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).parents[2]
MAX_FILES_IN_A_FOLDER = 25


def imports_a_test_file(source: str) -> bool:
    return bool(re.search(r"^\s*(from|import) tests\.[\w.]*(\.| import .*)\btest_", source, re.MULTILINE))


def test_nothing_imports_a_test_file():
    """What is shared belongs in a module beside the tests, or in `tests/support/`."""
    files = [*ROOT.glob("tests/**/*.py"), *ROOT.glob("experiments/**/*.py")]

    assert [str(file.relative_to(ROOT)) for file in files if imports_a_test_file(file.read_text())] == []


def test_such_an_import_is_noticed():
    assert imports_a_test_file("from tests.ring.test_mirror import page")
    assert imports_a_test_file("from tests.ring import test_mirror as mirror")
    assert not imports_a_test_file("from tests.ring.grammars import rows")


def test_no_folder_of_the_source_is_crowded():
    sizes = Counter(str(file.parent.relative_to(ROOT)) for file in ROOT.glob("src/**/*.py"))

    assert [folder for folder, size in sizes.items() if size > MAX_FILES_IN_A_FOLDER] == []


def test_lint_excuses_no_import():
    contracts = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["importlinter"]["contracts"]

    assert contracts and [each["name"] for each in contracts if "ignore_imports" in each] == []
