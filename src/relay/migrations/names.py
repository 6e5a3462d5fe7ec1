"""The files of a state folder that only earlier releases wrote."""

KEYS_FILE = "api-keys"  # Where Relay 0.3 and 0.4 read their keys.
KEY_RECORDS = "keys-taken-*.json"  # Relay 0.4 had one for each file of keys that it read.
LAST_SPEC = "replica.json"  # The only spec of Relay 0.3 and 0.4, and in 0.5 the last of `relay serve`.

FORMER_FILES = (KEYS_FILE, KEY_RECORDS, LAST_SPEC)
