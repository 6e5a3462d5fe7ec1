"""Callers with no valid key hold up no tenant, however many requests they have open."""

import asyncio
import gc
import weakref
from unittest.mock import Mock

import pytest

from relay.front.http.unproven import BEGIN_AT_ONCE, MAX_WAITING
from tests.gateway.gate import FLOOD, KEY, Gate

pytestmark = pytest.mark.untimed


@pytest.mark.parametrize("path", ["/v1/models", "/health"])
def test_a_key_that_has_worked_is_judged_before_a_flood_from_the_same_address(path: str) -> None:
    gate = Gate()
    gate.ask_at_once([(KEY,), ("", "proxy", path)])

    gate.ask_at_once([*[("", "proxy", path)] * FLOOD, (KEY,)])

    assert gate.judged[0] == (KEY,) and len(gate.judged) == FLOOD + 1


def test_challenges_wait_their_turns_and_only_so_many() -> None:
    gate = Gate()

    gate.ask_at_once([(KEY,)])
    gate.ask_at_once([*[("", "proxy", "/health", "challenge")] * (MAX_WAITING // 2 + 10), (KEY,)])

    statuses = [each["status"] for each in gate.replies]
    assert 429 in statuses and statuses.index(200) < statuses.index(204)


def test_a_new_key_from_another_address_takes_turns_with_it() -> None:
    gate = Gate()

    gate.ask_at_once([*((f"sk-{guess}",) for guess in range(FLOOD)), (KEY, "laptop")])

    assert gate.judged.index((KEY,)) <= 2 * BEGIN_AT_ONCE


def test_a_revoked_key_is_refused_at_once_and_then_waits_with_the_rest() -> None:
    gate = Gate()
    gate.valid.add("sk-old")
    gate.ask_at_once([(KEY,), ("sk-old",)])
    gate.valid.remove("sk-old")

    gate.ask_at_once([("sk-old",)])
    assert gate.replies[0]["status"] == 401

    gate.ask_at_once([*[("sk-old",)] * FLOOD, (KEY,)])
    assert gate.judged[0] == (KEY,)


def test_only_so_many_wait_and_only_their_address_is_refused() -> None:
    gate = Gate()

    gate.ask_at_once([*[("",)] * (MAX_WAITING // 2 + 10), (KEY, "laptop")])

    refused = [each for each in gate.replies if each["status"] == 429]
    assert refused and all((b"connection", b"close") in each["headers"] for each in refused)
    assert (KEY,) in gate.judged


def test_a_refused_request_is_freed_with_no_collection() -> None:
    held = weakref.ref(receipt := Mock())
    gc.disable()
    try:
        asyncio.run(Gate().ask("", receipt=receipt))
        del receipt
        assert held() is None
    finally:
        gc.enable()
