"""A coordinator takes another's signed word that a stream was admitted, and never a front's alone."""

import asyncio
import time
from contextlib import ExitStack, suppress
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from relay.backend.interface import Sampling
from relay.coordinator.authorizer import CARRIED_SHARES, FRONTS_SHARES
from relay.gateway.errors import ApiError
from relay.gateway.interface import StreamError
from relay.gateway.protocol.bills import Label
from relay.gateway.protocol.grants import LIFE_S, MAX_REPEATS, Grant
from relay.gateway.protocol.messages import Start
from relay.gateway.request_limits import MAX_OPEN_CHOICES
from relay.placement.record import Record
from tests.gateway.authorizers import FRONT, KEY, START
from tests.gateway.authorizers import authorizer_with as authorizer_with
from tests.gateway.billing import accounts_in, report_of


@pytest.fixture
def grant(authorizer_with) -> Grant:
    return authorizer_with(f"{KEY} acme").grant_for(FRONT, START)


@pytest.mark.parametrize("keys", [f"{KEY} renamed", f"{KEY}0 acme"], ids=["renamed", "rotated"])
def test_a_carried_stream_stays_its_tenants_whatever_becomes_of_the_file(authorizer_with, grant, keys):
    scored = replace(START.job, sampling=Sampling(1))

    found = authorizer_with(keys).grant_for(FRONT, replace(START, job=scored, committed=(5,), grant=grant))

    assert found == grant and found.tenant == "acme"


@pytest.mark.parametrize("keys", [(KEY,), ()], ids=["shown", "withheld"])
def test_a_grant_ends_with_its_keys_revocation(authorizer_with, grant, keys):
    with pytest.raises(ApiError, match="has been revoked"):
        authorizer_with(f"{KEY} acme", revoked=[KEY]).grant_for(FRONT, replace(START, keys=keys, grant=grant))


def test_a_revoked_key_beside_the_one_that_was_taken_ends_no_stream(authorizer_with):
    authorizer, start = (
        authorizer_with(f"{KEY} acme", revoked=[f"{KEY}0"]),
        replace(START, keys=(f"{KEY}0", KEY)),
    )
    grant = authorizer.grant_for(FRONT, start)

    assert authorizer.grant_for(FRONT, replace(start, grant=grant)) == grant


@pytest.mark.parametrize(
    "changes",
    [{"job": replace(START.job, prompt=(3,))}, {"choice": 1}, {"label": Label("other")}],
    ids=range(3),
)
def test_a_grant_admits_no_other_stream(authorizer_with, grant, changes):
    with pytest.raises(ApiError, match="valid API key"):
        authorizer_with(f"{KEY} acme").grant_for(FRONT, replace(START, keys=(), grant=grant, **changes))


@pytest.mark.parametrize("changes", [{"tenant": "victim"}, {"at_s": 1e11}, {"signature": b""}], ids=range(3))
def test_an_altered_grant_admits_nothing(authorizer_with, grant, changes):
    with pytest.raises(ApiError, match="valid API key"):
        authorizer_with(f"{KEY} acme").grant_for(
            FRONT, replace(START, keys=(), grant=replace(grant, **changes))
        )


@pytest.fixture
def carry(authorizer_with, grant, tmp_path):
    """To a coordinator that no longer takes its key."""
    authorizer = authorizer_with(f"{KEY}0 other", accounts_in(tmp_path))

    def run(*committed: int, generated: int = 1) -> None:
        start = replace(START, committed=committed, grant=grant, is_carried=True)
        with authorizer.admitted(FRONT, start, authorizer.grant_for(FRONT, start)) as admitted:
            admitted.on_accepted(Record(start.job, [*committed, *[7] * generated], 0, 0))

    return run


@pytest.mark.parametrize("other", [(5,), (5, 9), (9, 6, 7)])
def test_a_grant_carries_its_stream_only_onwards(carry, other):
    carry(5)
    carry(5, 6)

    with pytest.raises(ApiError, match="valid API key"):
        carry(*other)


def test_a_grant_is_spent_by_generating_the_same_tokens_again_and_again(carry):
    for _ in range(100):
        carry(generated=0)  # As while no ring is up.
    for length in range(3):
        for _ in range(MAX_REPEATS):
            carry(*[5] * length)

    with pytest.raises(ApiError, match="valid API key"):
        carry(5, 5)


def test_a_tenants_full_share_refuses_new_streams_and_only_a_far_larger_one_carried_streams(
    authorizer_with, grant, tmp_path
):
    authorizer, share = (
        authorizer_with(f"{KEY} acme", accounts_in(tmp_path)),
        FRONTS_SHARES * MAX_OPEN_CHOICES,
    )

    def admit_until_refused(start: Start) -> int:
        count = 0
        with suppress(StreamError):
            while count < 2 * CARRIED_SHARES * share:
                held.enter_context(authorizer.admitted(FRONT, start, grant))
                count += 1
        return count

    with ExitStack() as held:
        assert admit_until_refused(START) == share
        assert admit_until_refused(replace(START, is_carried=True)) == (CARRIED_SHARES - 1) * share


def test_a_grant_lapses(grant):
    assert not grant.admits(grant.serial, grant.choice, grant.job, time.time() + LIFE_S)


@pytest.mark.parametrize("keys", [f"{KEY} renamed", f"{KEY}0 acme"], ids=["renamed", "rotated"])
def test_a_report_is_billed_to_the_tenant_that_was_admitted(authorizer_with, grant, keys):
    report = replace(report_of("serial"), keys=(KEY,), grant=grant)

    asyncio.run(authorizer_with(keys, accounts := AsyncMock(), revoked=[KEY]).on_report(FRONT, report))

    assert accounts.on_report.call_args.args[1].tenant == "acme"
