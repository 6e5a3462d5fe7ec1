"""The roster as workers keep it for the gateways: they can neither read it nor forge it."""

import hmac
import secrets
import zlib

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from relay.control.joining.messages import Sealed
from relay.control.joining.roster import Roster

NONCE_BYTES = 12
# Any holder of a token can add machines, and must not make this too large to hand back.
# Each machine's certificate proves its own admission in any case.
MAX_MACHINES = 2000


def seal(roster: Roster, secret: bytes) -> Sealed:
    kept = roster if len(roster.machines) <= MAX_MACHINES else replace(roster, machines={})
    plain, nonce = msgspec.json.encode(kept, order="sorted"), secrets.token_bytes(NONCE_BYTES)
    content = nonce + _cipher(secret).encrypt(nonce, zlib.compress(plain), None)
    return Sealed(hmac.digest(secret, b"roster's digest" + plain, "sha256"), content)


def unseal(sealed: Sealed, secret: bytes) -> Roster:
    """One that is damaged or forged tells nothing."""
    try:
        packed = _cipher(secret).decrypt(sealed.content[:NONCE_BYTES], sealed.content[NONCE_BYTES:], None)
    except (InvalidTag, ValueError):
        return Roster()
    return msgspec.json.decode(zlib.decompress(packed), type=Roster)


def _cipher(secret: bytes) -> AESGCM:
    return AESGCM(hmac.digest(secret, b"roster's seal", "sha256"))
