"""The wheel's dependencies are those that the code imports, and their bounds hold the versions tested."""

import ast
import sys
import tomllib
from importlib.metadata import packages_distributions
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
DECLARED = {each.name: each for each in map(Requirement, PROJECT["dependencies"])}
OPTIONAL = {"torch", "matplotlib", "opentelemetry-sdk"}
BROUGHT_BY_THEIR_PARENTS = {"pydantic-core"}  # Pydantic names the one version that it works with.


def imported_packages() -> set[str]:
    files = [file for file in (ROOT / "src/relay").rglob("*.py") if "toy" not in file.parts]
    nodes = [node for file in files for node in ast.walk(ast.parse(file.read_text()))]
    names = [node.module for node in nodes if isinstance(node, ast.ImportFrom) and not node.level]
    names += [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    return {name.partition(".")[0] for name in names} - sys.stdlib_module_names - {"relay"}


@pytest.mark.long
@pytest.mark.untimed
def test_every_import_is_a_dependency_or_an_extra():
    distributions = {**packages_distributions(), "opentelemetry": ["opentelemetry-sdk"]}  # Several share it.

    needed = {canonicalize_name(distributions[package][0]) for package in imported_packages()}

    assert needed - DECLARED.keys() - BROUGHT_BY_THEIR_PARENTS == OPTIONAL


def test_each_lower_bound_is_the_version_that_the_tests_run_on():
    lines = (ROOT / "requirements.txt").read_text().splitlines()
    pins = dict(line.partition(";")[0].split("==") for line in lines if "==" in line)

    for name, requirement in DECLARED.items():
        assert {f">={pins[name]}", f"=={pins[name]}"} & set(map(str, requirement.specifier)), name
        assert pins[name] in requirement.specifier, name


def test_the_changelog_opens_with_this_version():
    headings = [line for line in (ROOT / "CHANGELOG.md").read_text().splitlines() if line.startswith("## ")]

    assert headings[0] == f"## {PROJECT['version']}"
