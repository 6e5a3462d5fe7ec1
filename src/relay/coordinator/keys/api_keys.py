"""Which API keys a gateway's coordinator takes, and what each opens. A key names its tenant.

It takes the cluster's keys, as its agent tells them, or in their place those of its own file. Either way it
takes none that is revoked. Once the cluster has had a key or such a file, it demands one wherever it listens.
"""

import hmac
from collections.abc import Iterable, Sequence

import structlog

from relay.cluster.keys.key_shapes import MIN_KEY_CHARS, why_no_key
from relay.cluster.keys.keyring import OPERATOR, Issue, Keyring, digest_of, id_of
from relay.coordinator.keys.access import AgentsWord
from relay.coordinator.keys.keys_file import KeysFile, read_lines
from relay.gateway.errors import ApiError
from relay.gateway.interface import ADMIN_PREFIX
from relay.gateway.own_key import own_key
from relay.gateway.protocol.messages import NOBODY
from relay.options import ApiOptions
from relay.transport.tcp import is_loopback

OPERATORS_PATHS = ("/status", "/metrics", "/fault/kill")
GUESSABLE = (
    "A client was refused the key {0}, which is so short or so plain that anyone could guess it. "
    "If it is yours, give it one from `relay keys create TENANT`. Then: relay keys revoke {0}"
)
SEND_A_KEY = "Send a valid API key, as 'Authorization: Bearer KEY'."
# Said of any short word, stored or not, so that it confirms no guess.
SHORT_KEY = (
    f"A key of under {MIN_KEY_CHARS} characters is never taken, since it could be guessed. "
    "The operator can make another with `relay keys create TENANT`."
)

log = structlog.get_logger()


class ApiKeys:
    def __init__(self, api: ApiOptions, port: int, word: AgentsWord | None = None) -> None:
        """Raises UserError. An agent checks the file when it starts, and a later flaw stops nothing."""
        if api.api_keys and not word:
            read_lines(api.api_keys)
        self.file, self.word, self.api = KeysFile(api.api_keys) if api.api_keys else None, word, api
        self._is_always_demanded = self.file is not None or is_exposed(api)
        self._own = digest_of(own_key(port))
        self._guessable = set[str]()  # The ids of those that the terminal has named.

    @property
    def are_demanded(self) -> bool:
        return self._is_always_demanded or (self.word is not None and self.word.demands_keys)

    @property
    def of_cluster(self) -> Keyring:
        return self.word.keys if self.word else Keyring()

    @property
    def are_synced(self) -> bool:
        return self.word is None or self.word.access.problem is None

    @property
    def file_digest(self) -> bytes:
        """The same on gateways whose files list the same keys. Fronts see it, so it must not help a guess."""
        salt = self.word.access.salt if self.word else b""
        return hmac.digest(salt, self.file.digest, "sha256") if self.file else b""

    def tenant_of(self, keys: Sequence[str], path: str, *, is_demanded: bool = False) -> str | None:
        """None if no key is demanded, by the cluster or by the front that asks. Raises ApiError."""
        is_demanded = is_demanded or bool(self.file or (self.word and self.word.demands_keys))
        holder = self.holder(keys, path) if is_demanded else None
        if is_demanded and holder is None:
            if path == "/health":
                return NOBODY
            is_short = any(len(key) < MIN_KEY_CHARS for key in keys)
            raise ApiError(401, "invalid_api_key", f"{SEND_A_KEY} {SHORT_KEY}" if is_short else SEND_A_KEY)
        if path.startswith(ADMIN_PREFIX) and not (holder and holder.is_admin):  # Even where none is demanded.
            advice = "Make one on a gateway's machine: relay keys create TENANT --admin"
            raise ApiError(403, "admin_only", f"Only an admin key may do that. {advice}")
        if path in OPERATORS_PATHS and holder and not (holder.tenant == OPERATOR or holder.is_admin):
            raise ApiError(403, "operator_only", f"Only a key of the tenant '{OPERATOR}' may do that.")
        return holder.tenant if holder else None

    def holder(self, keys: Iterable[str], path: str = "") -> Issue | None:
        return next(filter(None, (self._holder_of(key, path) for key in keys)), None)

    def _holder_of(self, key: str, path: str) -> Issue | None:
        """Only digests are stored, so a key that is a title, or too short, shows only when it is used."""
        digest = digest_of(key)
        issue, key_id = self._look_up(digest, path), id_of(digest)
        if issue is None:
            return None
        if len(key) >= MIN_KEY_CHARS and not why_no_key(key, "" if issue.tenant == key_id else issue.tenant):
            return issue
        if key_id not in self._guessable:
            self._guessable.add(key_id)
            log.warning("keys", notice=GUESSABLE.format(key_id))
        return None

    def id_among(self, keys: Sequence[str]) -> str | None:
        """That of the first which is a key, or else was one. Anything else may be a client's own secret."""
        digests = [digest_of(key) for key in keys if len(key) >= MIN_KEY_CHARS]
        in_use = [digest for digest in digests if self._look_up(digest, "")]
        ended = [digest for digest in digests if digest in self.of_cluster.shard(digest).revoked]
        return next(map(id_of, in_use + ended), None)

    def is_revoked(self, key_id: str) -> bool:
        return any(digest.startswith(key_id) for digest in self.of_cluster.shard(key_id).revoked)

    def _look_up(self, digest: str, path: str) -> Issue | None:
        if digest == self._own:
            return Issue(0, OPERATOR)
        issue = self.of_cluster.look_up(digest)
        if issue and issue.is_admin and path.startswith((ADMIN_PREFIX, *OPERATORS_PATHS)):
            return issue  # Whatever the file lists, or this gateway could take no command.
        return self.of_cluster.look_up(digest, self.file.tenants if self.file else None)


def is_exposed(api: ApiOptions) -> bool:
    """Whether it must demand keys even if its cluster has never had one."""
    return not (api.allow_unauthenticated or is_loopback(api.host))
