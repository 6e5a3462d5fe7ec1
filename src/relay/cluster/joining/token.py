"""The token that admits a machine: where the cluster is, how to recognise it, and a signed permission.

A token is signed with a secret that only gateways hold, so any of them can check one that another made,
and nothing is stored when one is made. Only a revocation is. It names the gateways that there were, so one
that does not know them all can tell that it is behind.
"""

import base64
import hashlib
import hmac
import secrets
from collections.abc import Container, Mapping, Sequence
from datetime import UTC, datetime
from typing import Literal

import msgspec
from msgspec import Struct

from relay.errors import UserError
from relay.transport.tls import Role

PREFIX = "relay1_"
DIGEST_BYTES = 16
ID_BYTES = 6
ADVICE = "run `relay token` on a gateway's machine for a new one"
_KINDS: dict[Role, bool | Literal["front"]] = {"gateway": True, "worker": False, "front": "front"}
_NEEDS = {
    "gateway": "--gateway takes an operator's token, not {}; `relay token --gateway` makes one",
    "front": "--front takes a front's token, not {}; `relay token --front` makes one",
    "worker": "this token is {}; add --front, or have `relay token` make a worker's",
}


class Permission(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    id: bytes
    expires_s: int  # Unix time.
    # True in an operator's token, whose holder may have the signing authority, and False in a worker's.
    kind: bool | Literal["front"]

    def check_admits(self, role: Role) -> None:
        """Raises UserError."""
        if self.kind is not True and self.kind != _KINDS[role]:
            raise UserError(_NEEDS[role].format("a front's" if self.kind else "a worker's"))


class Token(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    addresses: tuple[str, ...]  # Of the gateways when it was made.
    pin: bytes  # Of the authority that they prove themselves by.
    permission: Permission
    signature: bytes
    names: tuple[str, ...] = ()  # Of the gateways at the first addresses. A token may name none.

    def __str__(self) -> str:
        packed = msgspec.msgpack.encode(self if self.names else msgspec.structs.astuple(self)[:-1])
        # Base 32 has no dash, so a double click selects the whole token.
        return PREFIX + base64.b32encode(packed).decode().rstrip("=").lower()

    @property
    def gateways(self) -> dict[str, str]:
        return dict(zip(self.names, self.addresses, strict=False))

    def check_signature(self, secret: bytes) -> None:
        """Raises UserError."""
        if not hmac.compare_digest(self.signature, _sign(self.permission, self.gateways, secret)):
            raise UserError(f"this token was not made by this cluster, or was altered; {ADVICE}")

    def check(self, secret: bytes, revoked: Container[str], now_s: float) -> None:
        """Raises UserError, with what its holder should do."""
        self.check_signature(secret)
        if self.permission.id.hex() in revoked:
            raise UserError(f"this token has been revoked; {ADVICE}")
        if now_s > self.permission.expires_s:
            ended = datetime.fromtimestamp(self.permission.expires_s, UTC)
            raise UserError(f"this token expired at {ended:%Y-%m-%d %H:%M:%S} UTC; {ADVICE}")


def make_token(
    gateways: Mapping[str, str],
    via: Sequence[str],
    authority: bytes,
    secret: bytes,
    expires_s: float,
    role: Role = "worker",
) -> Token:
    permission = Permission(secrets.token_bytes(ID_BYTES), int(expires_s), _KINDS[role])
    signature = _sign(permission, gateways, secret)
    return Token((*gateways.values(), *via), pin_of(authority), permission, signature, tuple(gateways))


def parse_token(text: str) -> Token:
    body = text.strip().removeprefix(PREFIX).upper()
    try:
        token = msgspec.msgpack.decode(base64.b32decode(body + "=" * (-len(body) % 8)), type=Token)
    except (ValueError, msgspec.DecodeError):
        token = None
    # Base 32's last letter has bits to spare, so a token with another last letter may decode the same.
    if token is None or str(token) != text.strip() or not token.addresses:
        raise UserError("that is not a whole Relay token; copy it again from `relay serve` or `relay token`")
    return token


def pin_of(authority: bytes) -> bytes:
    return hashlib.sha256(authority).digest()[:DIGEST_BYTES]


def _sign(permission: Permission, gateways: Mapping[str, str], secret: bytes) -> bytes:
    signed = msgspec.msgpack.encode(permission) + (msgspec.msgpack.encode(gateways) if gateways else b"")
    return hmac.digest(secret, b"token" + signed, "sha256")[:DIGEST_BYTES]
