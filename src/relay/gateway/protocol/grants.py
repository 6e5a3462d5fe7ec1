"""A *grant* is a coordinator's word that it has admitted one stream, and for whom. No I/O.

The front keeps it, and shows it to any coordinator that it carries the stream to, which then checks only that
its key has not been revoked, and not the tenant's limits. It is signed with a secret that only gateways have,
so a front can make none, nor use one for another job.
"""

import hashlib
import hmac
from collections import OrderedDict
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from relay.fields import Count, Id, Seconds, Text, Tokens
from relay.gateway.protocol.bills import Word
from relay.ring.messages import Job

LIFE_S = 24 * 3600  # A stream that is carried later than this is admitted as a new one is.
MAX_REPEATS = 32  # A front gives a stream up long before it has lost so many links with no token between.
MAX_CARRIED = 200_000  # A coordinator remembers the latest.

Digest = Annotated[bytes, Meta(max_length=32)]


class Grant(Struct, frozen=True, array_like=True, gc=False):
    serial: Word  # Of its request.
    choice: Count
    job: Digest
    tenant: Text
    key: Text | None = None  # Its id.
    model: Text = ""
    at_s: Seconds = 0.0  # Since 1970.
    tokens_per_minute: Id | None = None  # Its tenant's limit at that time.
    signature: Digest = b""

    @property
    def stream(self) -> tuple[str, str | bytes, int]:
        """What tells its stream from any other."""
        return self.tenant, self.serial or self.signature, self.choice

    def signed(self, secret: bytes) -> "Grant":
        text = b"grant\0" + msgspec.msgpack.encode(replace(self, signature=b""))
        return replace(self, signature=hmac.digest(secret, text, "sha256"))

    def is_signed(self, secret: bytes) -> bool:
        return hmac.compare_digest(self.signature, self.signed(secret).signature)

    def admits(self, serial: str, choice: int, job: bytes, now_s: float) -> bool:
        return (self.serial, self.choice, self.job) == (serial, choice, job) and now_s < self.at_s + LIFE_S


class _Place(NamedTuple):
    length: int
    digest: bytes

    @classmethod
    def after(cls, tokens: Tokens) -> "_Place":
        return cls(len(tokens), hashlib.sha256(msgspec.msgpack.encode(tokens)).digest())


class Carried:
    """Where each stream that was carried to this coordinator last went on from, and how often.

    A stream's committed tokens only grow. So a grant that comes with any others is being used again.
    """

    def __init__(self) -> None:
        self._by_signature = OrderedDict[bytes, tuple[_Place, int]]()

    def may_go_on(self, grant: Grant, committed: Tokens) -> bool:
        place, repeats = self._by_signature.get(grant.signature, (_Place.after(()), 0))
        is_spent = len(committed) == place.length and repeats >= MAX_REPEATS
        return _Place.after(committed[: place.length]) == place and not is_spent

    def on_generated(self, grant: Grant, committed: Tokens) -> None:
        place, (last, repeats) = _Place.after(committed), self._by_signature.pop(grant.signature, (None, 0))
        self._by_signature[grant.signature] = place, repeats + 1 if place == last else 1
        if len(self._by_signature) > MAX_CARRIED:
            self._by_signature.popitem(last=False)


def digest_of_job(job: Job) -> bytes:
    """Of what decides its tokens. So a job is the same after its prompt's scores, and as its own replay."""
    sampling = replace(job.sampling, logprobs=None, prompt_logprobs=None)
    job = replace(job, sampling=sampling, prediction=(), speculate=True, trace=False, priority=0)
    return hashlib.sha256(msgspec.msgpack.encode(job)).digest()
