"""The bodies of `/admin/keys`, and the change that each request makes to a keyring. No I/O.

Every function raises UserError, having changed nothing.
"""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from datetime import UTC, datetime
from itertools import chain

from msgspec import Struct

from relay.cluster.keys.keyring import (
    ID_DIGITS,
    MAX_KEYS,
    MAX_TENANT_CHARS,
    Digest,
    Issue,
    Keyring,
    id_of,
    is_tenant,
)
from relay.cluster.keys.tenants import SetTenant, Settings, Tenant
from relay.cluster.roster import next_stamp
from relay.errors import UserError

MAX_NOTE_CHARS = 200
MAX_NAMED = 5  # Keys or lines, in one message.


class NoSuchKeyError(UserError):
    """No key has that id."""


class KeyInfo(Struct, frozen=True, gc=False):
    id: str
    tenant: str | None  # None for a revoked key of which nothing else is known.
    revoked: bool
    admin: bool = False
    created: datetime | None = None
    note: str = ""


class CreateKey(Struct, frozen=True, forbid_unknown_fields=True):
    tenant: str
    admin: bool = False
    note: str = ""

    def check(self) -> None:
        check_tenant(self.tenant)
        if not self.note.isprintable() or len(self.note) > MAX_NOTE_CHARS:
            raise UserError(f"a note is one line of up to {MAX_NOTE_CHARS} characters")


class CreatedKey(Struct, frozen=True):
    key: str
    id: str
    tenant: str
    admin: bool
    warning: str | None = None


class ImportedKey(Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    sha256: Digest
    tenant: str = ""  # Empty for a key that is a tenant of its own.
    line: int | None = None  # By which a refusal names it.


class ImportKeys(Struct, frozen=True, forbid_unknown_fields=True):
    keys: list[ImportedKey]


class Imported(Struct, frozen=True):
    added: int
    known: int


class RevokeKeys(Struct, frozen=True, forbid_unknown_fields=True):
    """It revokes every key that any field selects."""

    ids: list[str] = []
    sha256: list[Digest] = []  # These need not be the cluster's, so a key of any file can be ended.
    tenant: str | None = None
    not_in: list[Digest] | None = None  # All the keys but these, and the admin keys.
    dry_run: bool = False


def create(keys: Keyring, request: CreateKey, digest: str, now_ms: int) -> Keyring:
    request.check()
    _check_room(keys, 1)
    return Keyring.of({digest: Issue(now_ms, request.tenant, request.admin, request.note)})


def import_keys(keys: Keyring, listed: Sequence[ImportedKey], now_ms: int) -> tuple[Keyring, Imported]:
    """The change repeats the keys that are known, so that a second try confirms what the first could not."""
    issued: dict[str, Issue] = {}
    revoked, moved, added = [], [], 0
    for each in listed:
        digest, tenant, shard = each.sha256, each.tenant or id_of(each.sha256), keys.shard(each.sha256)
        check_tenant(tenant)
        known = issued.get(digest) or shard.known.get(digest)
        if digest in shard.revoked:
            revoked.append(each)
        elif known and known.tenant != tenant:
            moved.append(each)
        issued[digest], added = known or Issue(now_ms, tenant), added + (known is None)
    if revoked:
        raise UserError(f"nothing was imported: a revoked key is never taken again ({_named(revoked)})")
    if moved:
        raise UserError(f"nothing was imported: a known key cannot change its tenant ({_named(moved)})")
    if added:
        _check_room(keys, added)
    return Keyring.of(issued), Imported(added, len(issued) - added)


def select(keys: Keyring, request: RevokeKeys, read_file: Callable[[], Mapping[str, str]] = dict) -> set[str]:
    """The digests to revoke. `read_file` gives the tenant of each in --api-keys, which can take seconds."""
    digests = {*request.sha256, *(digest for each in request.ids for digest in _with_id(keys, each))}
    if request.tenant is not None:
        issued = (entry for shard in keys.shards.values() for entry in shard.known.items())
        known = chain(read_file().items(), ((digest, issue.tenant) for digest, issue in issued))
        if not (of_tenant := {digest for digest, tenant in known if tenant == request.tenant}):
            raise NoSuchKeyError("that tenant has no key; `relay keys list` shows those that have")
        digests |= of_tenant
    if request.not_in is not None:
        digests |= {digest for digest, issue in keys.in_use() if not issue.is_admin} - set(request.not_in)
    return digests


def set_tenants(keys: Keyring, requests: Sequence[SetTenant], now_s: float) -> Keyring:
    changes: dict[str, Settings] = {}
    for request in requests:
        check_tenant(request.name)
        request.check()
        last = max((each.stamp for each in keys.settings_of(request.name).values()), default=0)
        changes.setdefault(request.name, {}).update(request.settings(next_stamp(last, now_s)))
    new = sum(not keys.settings_of(name) for name in changes)
    if new and new + sum(len(shard.tenants) for shard in keys.shards.values()) > MAX_KEYS:
        raise UserError(f"a cluster may have settings for {MAX_KEYS:,} tenants, and this would make more")
    return Keyring.of_tenants(changes)


def every_tenant(keys: Keyring) -> list[Tenant]:
    with_settings = {name for shard in keys.shards.values() for name in shard.tenants}
    return list(map(keys.tenant, sorted(with_settings | {issue.tenant for _, issue in keys.in_use()})))


def every_key(keys: Keyring) -> list[KeyInfo]:
    return describe(
        keys, (key for shard in keys.shards.values() for key in shard.known.keys() | shard.revoked)
    )


def describe(keys: Keyring, digests: Iterable[str]) -> list[KeyInfo]:
    """By tenant, and then by age."""
    found = [_describe(keys, digest) for digest in sorted(digests)]
    return sorted(
        found, key=lambda each: (each.tenant or "", each.created.timestamp() if each.created else 0)
    )


def some_of(names: Sequence[str]) -> str:
    more = f" and {len(names) - MAX_NAMED:,} more" if len(names) > MAX_NAMED else ""
    return ", ".join(names[:MAX_NAMED]) + more


def _describe(keys: Keyring, digest: str) -> KeyInfo:
    shard = keys.shard(digest)
    issue, is_revoked = shard.known.get(digest), digest in shard.revoked
    if issue is None:
        return KeyInfo(id_of(digest), None, is_revoked)
    created = datetime.fromtimestamp(issue.at_ms // 1000, UTC) if issue.at_ms else None
    return KeyInfo(id_of(digest), issue.tenant, is_revoked, issue.is_admin, created, issue.note)


def _with_id(keys: Keyring, key_id: str) -> list[str]:
    if not re.fullmatch(f"[0-9a-f]{{{ID_DIGITS}}}", key_id):  # It may be a key, so it is not repeated.
        raise NoSuchKeyError(
            f"an id is {ID_DIGITS} hex digits, as in `relay keys list`; "
            "to revoke by the key itself, pipe it into `relay keys revoke -`"
        )
    shard = keys.shard(key_id)
    if not (found := [digest for digest in (*shard.known, *shard.revoked) if digest.startswith(key_id)]):
        raise NoSuchKeyError(f"no key has the id {key_id}; see `relay keys list`")
    return found


def _named(keys: Sequence[ImportedKey]) -> str:
    return some_of([f"line {each.line}" if each.line else f"id {id_of(each.sha256)}" for each in keys])


def check_tenant(name: str) -> None:
    if not is_tenant(name):
        raise UserError(
            f"a tenant's name is one word of up to {MAX_TENANT_CHARS} characters, without # , ; or \""
        )


def _check_room(keys: Keyring, more: int) -> None:
    if (in_use := keys.count_in_use()) + more > MAX_KEYS:
        raise UserError(
            f"a cluster may have {MAX_KEYS:,} keys in use, and this one has {in_use:,}, "
            f"so there is no room for {more:,} more; revoke some first"
        )
