"""A core takes another's sealed word that a stream was admitted, and never a front's alone."""

import asyncio
import time
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.gateway.errors import ApiError
from relay.gateway.protocol.bills import Label
from relay.gateway.protocol.grants import LIFE_S, Grant
from tests.gateway.billing import report_of
from tests.gateway.desks import FRONT, KEY, START
from tests.gateway.desks import desk_with as desk_with


@pytest.fixture
def grant(desk_with) -> Grant:
    return desk_with(f"{KEY} acme").grant_for(FRONT, START)


@pytest.mark.parametrize("keys", [f"{KEY} renamed", f"{KEY}0 acme"], ids=["renamed", "rotated"])
def test_a_carried_stream_stays_its_tenants_whatever_becomes_of_its_key(desk_with, grant, keys):
    scored = replace(START.job, sampling=Sampling(1))

    found = desk_with(keys).grant_for(FRONT, replace(START, job=scored, committed=(5,), grant=grant))

    assert found == grant and found.tenant == "acme"


@pytest.mark.parametrize(
    "changes",
    [{"job": replace(START.job, prompt=(3,))}, {"choice": 1}, {"label": Label("other")}],
    ids=range(3),
)
def test_a_grant_admits_no_other_stream(desk_with, grant, changes):
    with pytest.raises(ApiError, match="valid API key"):
        desk_with(f"{KEY} acme").grant_for(FRONT, replace(START, keys=(), grant=grant, **changes))


@pytest.mark.parametrize("changes", [{"tenant": "victim"}, {"at_s": 1e11}, {"seal": b""}], ids=range(3))
def test_an_altered_grant_admits_nothing(desk_with, grant, changes):
    with pytest.raises(ApiError, match="valid API key"):
        desk_with(f"{KEY} acme").grant_for(FRONT, replace(START, keys=(), grant=replace(grant, **changes)))


def test_a_grant_lapses(grant):
    assert not grant.admits(grant.serial, grant.choice, grant.job, time.time() + LIFE_S)


@pytest.mark.parametrize("keys", [f"{KEY} renamed", f"{KEY}0 acme"], ids=["renamed", "rotated"])
def test_a_report_is_billed_to_the_tenant_that_was_admitted(desk_with, grant, keys):
    report = replace(report_of("serial"), keys=(KEY,), grant=grant)

    asyncio.run(desk_with(keys, accounts := AsyncMock()).on_report(FRONT, report))

    assert accounts.on_report.call_args.args[1].tenant == "acme"
