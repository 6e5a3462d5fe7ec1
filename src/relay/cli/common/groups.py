"""Lets a command take a whole group of options from `relay.options` as one parameter."""

import functools
import inspect
import itertools
from collections.abc import Callable
from dataclasses import is_dataclass
from typing import Any


def with_groups(command: Callable[..., None]) -> Callable[..., None]:
    """Typer sees a flag for each field of each dataclass parameter. `command` gets the dataclasses.

    A parameter of the command's own hides any field of the same name, which then keeps its default.
    """
    parameters = inspect.signature(command).parameters.values()
    groups: dict[str, Any] = {
        each.name: each.annotation for each in parameters if is_dataclass(each.annotation)
    }

    own = {each.name: each.replace(kind=each.KEYWORD_ONLY) for each in parameters if each.name not in groups}
    taken = {
        name: [each for each in inspect.signature(group).parameters.values() if each.name not in own]
        for name, group in groups.items()
    }

    @functools.wraps(command)
    def run(**given: Any) -> None:
        for name, group in groups.items():
            given[name] = group(**{each.name: given.pop(each.name) for each in taken[name]})
        command(**given)

    flat = [*own.values(), *itertools.chain(*taken.values())]
    run.__signature__ = inspect.Signature(flat)  # type: ignore[attr-defined]
    run.__annotations__ = {each.name: each.annotation for each in flat}
    return run
