"""Opens a worker's encrypted copy of the roster and the keys, whichever release made it. No I/O."""

from collections.abc import Mapping

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from relay.cluster.catalog import Catalog
from relay.cluster.joining.encryption import Opened, decrypt
from relay.cluster.joining.messages import ROSTER, Encrypted
from relay.cluster.keys.keyring import Keyring
from relay.cluster.roster import Roster
from relay.migrations.stored_keys import StoredKeys, StoredShard


class _FormerFields(Struct, frozen=True):
    """Of an encrypted roster."""

    api_keys: StoredKeys | None = None  # Relay 0.4 had no shards.
    whole_catalog: Catalog | None = None  # Relay 0.6 left only a part of it under `catalog`.


def decrypt_copy(parts: Mapping[str, Encrypted], secret: bytes) -> Opened:
    """A part that is damaged or forged tells nothing."""
    plain = {name: text for name, part in parts.items() if (text := decrypt(name, part.content, secret))}
    of_roster = plain.pop(ROSTER, b"{}")
    roster = msgspec.json.decode(of_roster, type=Roster)
    former = msgspec.json.decode(of_roster, type=_FormerFields)
    shards = {name: msgspec.json.decode(text, type=StoredShard) for name, text in plain.items()}
    keys = Keyring({name: shard.converted() for name, shard in shards.items()})
    if former.whole_catalog is not None:
        roster = replace(roster, catalog=former.whole_catalog)
    if former.api_keys is not None:
        keys = keys.merge(former.api_keys.converted().shards)
    if any(shard.has_records for shard in shards.values()) or (former.api_keys and former.api_keys.records):
        roster = replace(roster, demands_keys=True)  # A record may leave nothing else to show for it.
    return Opened(roster, keys, roster_has_keys=former.api_keys is not None)
