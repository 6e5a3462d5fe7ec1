"""A *grant* is a core's word that it has admitted one stream, and for whom. No I/O.

The front keeps it, and shows it to any core that it carries the stream to, which then checks neither the key
nor the tenant's limits again. It is sealed with a secret that only gateways have, so a front can make none,
nor use one for another job.
"""

import hashlib
import hmac
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from relay.fields import Count, Seconds, Text
from relay.gateway.protocol.bills import Word
from relay.ring.messages import Job

LIFE_S = 24 * 3600  # A stream that is carried later than this is admitted as a new one is.

Digest = Annotated[bytes, Meta(max_length=32)]


class Grant(Struct, frozen=True, array_like=True, gc=False):
    serial: Word  # Of its request.
    choice: Count
    job: Digest
    tenant: Text
    key: Text | None = None  # Its id.
    model: Text = ""
    at_s: Seconds = 0.0  # Since 1970.
    seal: Digest = b""

    @property
    def stream(self) -> tuple[str, str | bytes, int]:
        """What tells its stream from any other."""
        return self.tenant, self.serial or self.seal, self.choice

    def sealed(self, secret: bytes) -> "Grant":
        text = b"grant\0" + msgspec.msgpack.encode(replace(self, seal=b""))
        return replace(self, seal=hmac.digest(secret, text, "sha256"))

    def is_sealed(self, secret: bytes) -> bool:
        return hmac.compare_digest(self.seal, self.sealed(secret).seal)

    def admits(self, serial: str, choice: int, job: bytes, now_s: float) -> bool:
        return (self.serial, self.choice, self.job) == (serial, choice, job) and now_s < self.at_s + LIFE_S


def digest_of_job(job: Job) -> bytes:
    """A stream that has had its prompt's scores does not ask for them again, and is still the same job."""
    job = replace(job, sampling=replace(job.sampling, prompt_logprobs=None))
    return hashlib.sha256(msgspec.msgpack.encode(job)).digest()
