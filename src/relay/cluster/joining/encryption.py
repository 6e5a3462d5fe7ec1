"""The roster and the keys as workers keep them for the gateways: they can neither read nor forge them.

A copy is in parts, each encrypted alone: the roster, and each shard of the keys. Only parts that differ
travel. Any release may have encrypted a worker's copy, so `migrations.encrypted` opens it.
"""

import hashlib
import hmac
import secrets
import zlib
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from relay.cluster.joining.messages import ROSTER, Encrypted
from relay.cluster.keys.keyring import HASH_BYTES, SHARDS_A_MESSAGE, Keyring
from relay.cluster.merging import canonical
from relay.cluster.roster import Roster

NONCE_BYTES = 12
# Any holder of a token can add machines, and must not make this too large to hand back.
# Each machine's certificate proves its own admission in any case.
MAX_MACHINES = 2000


class Opened(NamedTuple):
    roster: Roster
    keys: Keyring
    roster_has_keys: bool  # So the worker must keep that part until it has every shard.


class EncryptedCopy:
    """Of one roster and one keyring. A shard is encrypted only once a worker needs it."""

    def __init__(
        self, roster: Roster, keys: Keyring, secret: bytes, last: "EncryptedCopy | None" = None
    ) -> None:
        self.roster, self.keys, self._secret = roster, keys, secret
        self.digests = {name: self._keyed(hash)[:HASH_BYTES] for name, hash in sorted(keys.hashes.items())}
        self._parts: dict[str, Encrypted] = dict(last._parts) if last else {}
        if not last or last.roster is not roster:
            kept = roster if len(roster.machines) <= MAX_MACHINES else replace(roster, machines={})
            plain = canonical(kept)
            self._parts[ROSTER] = Encrypted(self._keyed(plain), encrypt(ROSTER, plain, secret))
        self.digests[ROSTER] = self._parts[ROSTER].digest
        self.digest = digest_of_parts(self.digests)

    def answer(self, shown: Mapping[str, Encrypted], *, roster_has_keys: bool) -> dict[str, Encrypted]:
        """The parts in which we differ from a worker. Those with content are to replace the worker's own.

        So a part has content only if the worker lacks it, or has shown its own, which has been merged.
        """
        differing = [
            name for name, ours in self.digests.items() if shown.get(name, Encrypted()).digest != ours
        ]
        merged = [name for name in differing if name not in shown or shown[name].content]
        given = [name for name in merged if name != ROSTER][:SHARDS_A_MESSAGE]
        would_lose_keys = roster_has_keys and set(differing) > {*given, ROSTER}
        if ROSTER in merged and not would_lose_keys:
            given.append(ROSTER)
        lacked = shown.keys() - self.digests.keys()
        asked = {name: Encrypted(self.digests.get(name, b"")) for name in (*differing, *lacked)}
        return asked | {name: self._part(name) for name in given}

    def covers(self, shown: Mapping[str, Encrypted]) -> bool:
        """Whether, having merged what a worker showed, we are sure to have all that it has."""
        return all(part.content or part.digest == self.digests.get(name) for name, part in shown.items())

    def _part(self, name: str) -> Encrypted:
        if self._parts.get(name, Encrypted()).digest != self.digests[name]:
            plain = msgspec.json.encode(self.keys.shards[name])
            self._parts[name] = Encrypted(self.digests[name], encrypt(name, plain, self._secret))
        return self._parts[name]

    def _keyed(self, content: bytes) -> bytes:
        return hmac.digest(self._secret, b"roster's digest" + content, "sha256")


def to_show(held: Mapping[str, Encrypted], answer: Mapping[str, Encrypted]) -> dict[str, Encrypted]:
    """A worker's parts, with the content of some that a gateway's last answer asked for."""
    asked = [name for name in sorted(answer) if name in held and held[name].digest != answer[name].digest]
    whole = {*asked[:SHARDS_A_MESSAGE], *({ROSTER} & set(asked))}
    return {name: part if name in whole else Encrypted(part.digest) for name, part in held.items()}


def after_answer(
    held: Mapping[str, Encrypted], shown: Mapping[str, Encrypted], answer: Mapping[str, Encrypted]
) -> dict[str, Encrypted]:
    """A worker's parts. One that another gateway has replaced meanwhile stays, as this has not merged it."""
    parts = dict(held)
    for name, theirs in answer.items():
        if held.get(name) is shown.get(name) and theirs.content:
            parts[name] = theirs
        elif held.get(name) is shown.get(name) and not theirs.digest:  # The gateway could not open it.
            parts.pop(name, None)
    return parts


def digest_of_parts(digests: Mapping[str, bytes]) -> bytes:
    return hashlib.sha256(msgspec.msgpack.encode(digests, order="sorted")).digest()


def encrypt(name: str, plain: bytes, secret: bytes) -> bytes:
    nonce = secrets.token_bytes(NONCE_BYTES)
    return nonce + _cipher(secret).encrypt(nonce, zlib.compress(plain, 1), _label(name))


def decrypt(name: str, content: bytes, secret: bytes) -> bytes:
    try:
        return zlib.decompress(
            _cipher(secret).decrypt(content[:NONCE_BYTES], content[NONCE_BYTES:], _label(name))
        )
    except (InvalidTag, ValueError):
        return b""


def _label(name: str) -> bytes | None:
    """So that no part passes for another."""
    return None if name == ROSTER else name.encode()


def _cipher(secret: bytes) -> AESGCM:
    # Stored copies were encrypted with this label, so it must not change.
    return AESGCM(hmac.digest(secret, b"roster's seal", "sha256"))
