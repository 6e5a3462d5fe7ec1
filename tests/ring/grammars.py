"""Streams under grammars, and the helper processes that run them."""

import json
from contextlib import suppress

import psutil

from relay.grammar.constraint import Clocks, Constraint, Constraints, Place
from relay.grammar.lark.pool import HelperDied
from relay.grammar.spec import Grammar
from relay.system.processes import wait_until
from tests.support.toy import TOKENIZER, TOY

LIMIT_S = 100


def parents(of: int | None = None) -> list[psutil.Process]:
    found = []
    for each in psutil.Process(of).children():
        with suppress(psutil.Error):
            found += [each] * ("relay.grammar.lark.helper" in each.cmdline())
    return found


def in_lark(constraints: Constraints, tenant: str, lark: str) -> Constraint:
    return Constraint(constraints, tenant, Grammar(lark=lark), 0)


def reached(constraint: Constraint, text: list[int]) -> Place:
    assert wait_until(lambda: constraint.at(text), LIMIT_S)
    return constraint.at(text)


def rows(count: int) -> list[int]:
    return TOKENIZER.encode(json.dumps({"rows": [{"id": n, "ok": True} for n in range(count)]})).ids


class Mortal(Constraints):
    """It counts its questions, and loses a helper with each of some."""

    def __init__(self, fatal: set[int]) -> None:
        super().__init__(TOY, Clocks(lambda: 0, lambda: 0))
        self.questions, self._fatal = 0, fatal

    def reach(self, constraint, work):
        self.questions += 1
        if self.questions in self._fatal:
            raise HelperDied
        return super().reach(constraint, work)


class Stream:
    def __init__(self, tenant: str = "a") -> None:
        self.tenant = tenant
