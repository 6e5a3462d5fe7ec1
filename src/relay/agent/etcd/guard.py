"""What a node may ask of etcd. No I/O.

No node's certificate opens etcd itself. A control server forwards a node's call only after `permit` has
checked it. It forwards what was parsed, never the bytes that came, so etcd cannot read the call differently.

A worker may read Relay's records, hold leases of its own, and write one key: its own, as a worker. A gateway
may also write plans and the election. Nobody may touch etcd's members, users or history.
"""

import hmac
import secrets
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from relay.cluster.roster import machine_of, site_of
from relay.control import keys
from relay.control.etcd.bodies import under
from relay.control.membership import LEASE_S
from relay.errors import UserError
from relay.transport.tls import Holder

LEASE_BITS = 32  # The rest of a lease's id says whose it is.
MAX_RECORD_BYTES = 64 * 1024
MAX_WORKERS_CALL_BYTES = 48 * 1024
MAX_WORKERS_OPERATIONS = 4
# etcd keeps ten minutes of history, so one worker can take 20 MB of its 2 GB, through each gateway.
CALL_BYTES, BYTES_PER_S, BURST_S = 1024, 32 * 1024, 30.0


class _Strict(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class _Range(_Strict, frozen=True):
    key: bytes
    range_end: bytes = b""


class _From(_Range, frozen=True):
    start_revision: int = 0


class _Watch(_Strict, frozen=True):
    create_request: _From


class _Condition(_Range, frozen=True, kw_only=True):
    target: Literal["MOD"]
    result: Literal["EQUAL", "LESS"]
    mod_revision: int


class _Put(_Strict, frozen=True):
    key: bytes
    value: Annotated[bytes, Meta(max_length=MAX_RECORD_BYTES)]
    lease: int = 0


class _Operation(_Strict, frozen=True):
    request_put: _Put | None = None
    request_range: _Range | None = None


class _Transaction(_Strict, frozen=True):
    compare: list[_Condition]
    success: list[_Operation]
    failure: list[_Operation]


class _Lease(_Strict, frozen=True, rename="upper"):
    id: int = 0
    ttl: int = 0


class Allowances:
    """A token bucket for each worker's calls."""

    def __init__(self) -> None:
        self._full_s: dict[str, float] = {}  # When each will be full again.

    def spend(self, name: str, size_bytes: int, now_s: float) -> bool:
        full_s = max(self._full_s.get(name, now_s), now_s) + (CALL_BYTES + size_bytes) / BYTES_PER_S
        if is_allowed := full_s - now_s <= BURST_S:
            self._full_s[name] = full_s
        return is_allowed


def permit(holder: Holder, path: str, body: bytes, secret: bytes) -> bytes:
    """What to send to etcd. Raises UserError, or msgspec's DecodeError."""
    owner = int.from_bytes(hmac.digest(secret, b"lease" + holder.name.encode(), "sha256")[:4]) >> 1
    request: _Strict
    match path:
        case "kv/range":
            _check_read(request := msgspec.json.decode(body, type=_Range))
        case "watch":
            request = msgspec.json.decode(body, type=_Watch)
            _check_read(request.create_request)
        case "kv/txn":
            _check_transaction(request := msgspec.json.decode(body, type=_Transaction), holder, owner)
        case "lease/grant":
            request = _Lease(owner << LEASE_BITS | secrets.randbits(LEASE_BITS), LEASE_S)
        case "lease/keepalive" | "lease/revoke":
            request = replace(msgspec.json.decode(body, type=_Lease), ttl=0)
            _require(request.id >> LEASE_BITS == owner, "use another node's lease")
        case _:
            raise UserError(f"no node may call etcd's {path}")
    return msgspec.json.encode(request)


def _check_transaction(transaction: _Transaction, holder: Holder, owner: int) -> None:
    operations = [*transaction.success, *transaction.failure]
    size = len(operations) + len(transaction.compare)
    _require(holder.role == "gateway" or size <= MAX_WORKERS_OPERATIONS, "ask so much at once")
    for read in (*transaction.compare, *(each.request_range for each in operations if each.request_range)):
        _check_read(read)
    for write in (each.request_put for each in operations if each.request_put):
        is_planning = write.key.startswith(keys.PLANS) or write.key == keys.PLANNER
        if holder.role == "gateway" and is_planning:
            continue
        _require(write.key == keys.member_key(holder.name), "write that key")
        _require(write.lease >> LEASE_BITS == owner, "write without a lease of its own")
        record = keys.decode(write.value, keys.Registration)
        _require(record, "write a record that is malformed, or out of bounds")
        claimed = record and (record.member.peer.name, record.member.role, record.member.peer.site)
        _require(claimed == (*holder, site_of(machine_of(holder.name))), "register as another, or elsewhere")


def _check_read(read: _Range) -> None:
    _require(read.key.startswith(keys.ROOT), "read outside Relay's keys")
    _require(
        not read.range_end or read.key < read.range_end <= under(keys.ROOT)["range_end"], "read that far"
    )


def _require(condition: object, what: str) -> None:
    if not condition:
        raise UserError(f"this node may not {what}")
