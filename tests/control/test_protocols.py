"""Builds that share a protocol work together, and none drops a field that could change a token."""

from collections.abc import Iterator

import msgspec
import pytest
from msgspec import inspect

from relay.backend.interface import Sampling
from relay.cluster.joining.manifest import File
from relay.cluster.keys.keyring import Shard
from relay.cluster.plan import View
from relay.cluster.protocols import Protocols
from relay.cluster.roster import Roster
from relay.control import wire
from relay.coordinator.diagnosis import diagnose
from relay.grammar.spec import Grammar
from relay.ring.messages import Batch, Job, ProtocolError, RingStatus, Submit
from relay.speculation.windows import SequenceHeader, Window
from tests.control.planning import FIRST, Cluster

OLD, PRESENT, NEXT = Protocols(9, 10), Protocols(10, 11), Protocols(11, 12)
SAMPLING = Sampling(1, grammar=Grammar(lark='start: "a"'))
SUBMIT = Submit(1, 1, Job("tenant", (1, 2), 5, SAMPLING), ())
BATCH = Batch(1, 1, 0, 1, (Window(1, 0, 0, (1,), 1, header=SequenceHeader(9, SAMPLING, 1, ())),), b"")


def from_a_later_build(message: wire.Message, *path: str | int) -> bytes:
    whole = part = msgspec.msgpack.decode(wire.encode(message))
    for step in path:
        part = part[step]
    part.append(1) if isinstance(part, list) else part.update(novelty=1)
    return msgspec.msgpack.encode(whole)


@pytest.mark.parametrize(
    ("message", "path"),
    [
        (SUBMIT, ()),
        (SUBMIT, ("job",)),
        (SUBMIT, ("job", "sampling")),
        (SUBMIT, ("job", "sampling", "grammar")),
        (BATCH, ()),
        (BATCH, ("windows", 0)),
        (BATCH, ("windows", 0, Window.__struct_fields__.index("header"))),
    ],
)
def test_an_unknown_field_that_could_change_a_token_is_refused(message, path):
    assert wire.decode(wire.encode(message)) == message
    with pytest.raises(ProtocolError):
        wire.decode(from_a_later_build(message, *path))


def test_an_unknown_field_of_a_report_is_ignored():
    status = RingStatus(ring=1, generation=2, sequences=3)
    assert (
        wire.decode(from_a_later_build(status)) == wire.decode(from_a_later_build(status, "tally")) == status
    )


def test_two_releases_in_a_row_share_a_ring():
    cluster = Cluster(protocols=PRESENT)
    cluster.join("syd0", "per0", protocols=PRESENT)
    cluster.join("mel0", "bri0", protocols=NEXT)
    cluster.decide()
    assert cluster.workers() == FIRST


def test_workers_that_could_not_talk_to_each_other_share_no_ring_though_the_gateway_can_talk_to_both():
    cluster = Cluster(protocols=PRESENT)
    cluster.join("syd0", "mel0", "per0", protocols=NEXT)
    cluster.join("bri0", protocols=OLD)
    assert cluster.decide(after_s=60) == []

    cluster.join("bri1", protocols=PRESENT)
    cluster.decide()
    assert cluster.workers() == ["syd0", "mel0", "per0", "bri1"]


def test_an_operator_is_told_which_worker_speaks_no_protocol_of_the_gateways():
    cluster = Cluster(protocols=NEXT)
    cluster.join("syd0", protocols=OLD)
    problem = diagnose(View(cluster.members), cluster.planner.settings)
    assert "syd0 cannot be used, as it differs in its protocol (11 to 12 here, 9 to 10 there)" in str(problem)


def structs_in(kind: inspect.Type) -> Iterator[type[msgspec.Struct]]:
    if isinstance(kind, inspect.StructType):
        yield kind.cls
    inner = [getattr(kind, name, None) for name in ("item_type", "value_type")]
    for each in (*inner, *getattr(kind, "types", ()), *(field.type for field in getattr(kind, "fields", ()))):
        yield from structs_in(each) if each else ()


@pytest.mark.parametrize("record", [Roster, Shard, File])
def test_a_field_that_a_later_build_adds_changes_no_digest_until_it_is_used(record):
    """Or two builds' gateways would never count as synced, and each upgrade would replace the pool."""
    for kind in structs_in(inspect.type_info(record)):
        config = kind.__struct_config__
        assert config.forbid_unknown_fields if config.array_like else config.omit_defaults, kind
