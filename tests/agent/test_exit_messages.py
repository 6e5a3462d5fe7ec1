"""A command that cannot go on says why in one line."""

import ast
from pathlib import Path

import pytest
from typer.testing import CliRunner

import relay
from relay.cli import build_app
from relay.errors import UserError


@pytest.mark.long
@pytest.mark.untimed
def test_nothing_is_raised_where_debians_python_would_wrap_it_in_a_group():
    """Up to 3.11.3, that is done to whatever an `except*` clause raises."""
    trees = {file: ast.parse(file.read_text()) for file in Path(relay.__file__).parent.rglob("*.py")}
    raising = [
        f"{file.name}:{inner.lineno}"
        for file, tree in trees.items()
        for node in ast.walk(tree)
        if isinstance(node, ast.TryStar)
        for handler in node.handlers
        for inner in ast.walk(handler)
        if isinstance(inner, ast.Raise) and inner.exc
    ]

    assert raising == []


@pytest.mark.parametrize("address", ["relay.example", "https://relay.example:7401", "fd00::1", "relay:0"])
def test_no_token_is_made_with_what_is_not_a_host_and_a_port(address):
    with pytest.raises(UserError, match="is not HOST:PORT"):
        CliRunner().invoke(build_app(), ["token", f"--via={address}"], catch_exceptions=False)
