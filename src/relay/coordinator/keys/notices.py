"""What an operator should put right about a gateway's API keys: for its terminal, its status and an alert."""

import asyncio

import structlog
from prometheus_client import CollectorRegistry, Gauge

from relay.cluster.keys.key_commands import MAX_NAMED
from relay.cluster.keys.keyring import Shard, id_of
from relay.coordinator.keys.api_keys import ApiKeys, is_exposed

LOOK_EVERY_S = 0.25
KINDS = ("not_revoked", "flawed_file", "stray_file", "no_key")

log = structlog.get_logger()


class KeyNotices:
    def __init__(self, keys: ApiKeys, registry: CollectorRegistry) -> None:
        self._keys, self._notices = keys, dict[str, str]()
        self._raised = Gauge(
            "relay:key_notices",
            "1 while `relay status` has this notice about API keys.",
            ["kind"],
            registry=registry,
        )
        self._unlisted = Gauge(
            "relay:keys_not_in_file",
            "Keys of the cluster's that this gateway's --api-keys file lacks, and that are not revoked.",
            registry=registry,
        )
        self._compared: dict[
            str, tuple[Shard, list[str]]
        ] = {}  # Each shard, and its ids that the file lacks.
        self._compared_with: object = None
        self._was_keyless = not is_exposed(keys.api)

    def lines(self) -> list[str]:
        return list(self._notices.values())

    async def follow(self) -> None:
        """For ever. The agent shows each `notice` of the log on its terminal."""
        seen = None
        while True:
            keys = self._keys
            sources = keys.of_cluster, keys.word and keys.word.access, keys.file and keys.file.tenants
            if seen is None or any(new is not last for new, last in zip(sources, seen, strict=True)):
                seen = sources
                await asyncio.to_thread(self.look)
            await asyncio.sleep(LOOK_EVERY_S)

    def look(self) -> None:
        unlisted = self._unlisted_ids()
        found = self._not_revoked(unlisted), self._flawed_file(), self._stray_file(), self._no_key()
        notices = {kind: notice for kind, notice in zip(KINDS, found, strict=True) if notice}
        for kind in KINDS:
            self._raised.labels(kind).set(kind in notices)
            if kind in notices and notices[kind] != self._notices.get(kind):
                log.warning("keys", notice=notices[kind])
        self._notices = notices
        self._unlisted.set(len(unlisted))
        self._tell_of_demand()

    def _tell_of_demand(self) -> None:
        is_demanding = self._keys.are_demanded
        if is_demanding and not self._keys.file and self._was_keyless:
            log.warning("keys", notice="This cluster has API keys, so this gateway demands one.")
        self._was_keyless = not is_demanding

    def _unlisted_ids(self) -> list[str]:
        if self._keys.file is None or self._keys.file.is_missing:  # An accident is no reason to revoke.
            return []
        if (listed := self._keys.file.tenants) is not self._compared_with:
            self._compared, self._compared_with = {}, listed
        for name, shard in self._keys.of_cluster.shards.items():
            if name not in self._compared or self._compared[name][0] is not shard:
                lacked = (
                    key for key, issue in shard.in_use.items() if key not in listed and not issue.is_admin
                )
                self._compared[name] = shard, list(map(id_of, lacked))
        return [key_id for _, ids in self._compared.values() for key_id in ids]

    def _not_revoked(self, ids: list[str]) -> str | None:
        if not ids or self._keys.file is None:
            return None
        path = self._keys.file.path
        which = " ".join(sorted(ids)) if len(ids) <= MAX_NAMED else f"--not-in {path}"
        return (
            f"{path} lacks {len(ids):,} of the cluster's keys. This gateway refuses those, but any gateway "
            f"with no file takes them. To end them everywhere: relay keys revoke {which}"
        )

    def _flawed_file(self) -> str | None:
        return self._keys.file.problem if self._keys.file else None

    def _stray_file(self) -> str | None:
        path = self._keys.word.access.stray_file if self._keys.word else None
        return path and (
            f"Relay does not read {path}. To add its keys: relay keys import {path}. "
            "To end a key: relay keys revoke ID. Then delete the file."
        )

    def _no_key(self) -> str | None:
        if file := self._keys.file:
            refused = (key in self._keys.of_cluster.shard(key).revoked for key in file.tenants)
            if file.is_missing or not all(refused):
                return None
            return f"{file.path} lists no key that is not revoked, so this gateway takes none. Add one to it."
        if not self._keys.are_demanded or any(self._keys.of_cluster.in_use()):
            return None
        return (
            "This gateway demands an API key, and the cluster has none in use. "
            "Run `relay keys create TENANT` or `relay keys import FILE`, or start it with --api-keys FILE."
        )
