"""Two questions about builds, kept apart: can they talk, and do they give the same tokens?

Each node states the range of protocols that it speaks, and two nodes talk if their ranges meet. A release
that also speaks the last one's protocol can replace it one machine at a time. Any other is refused.

A build ignores an unknown field of a report, and refuses one of any message that decides a token. So a
newer build may send a new kind of message, or set such a field, only to a peer that speaks its protocol.

Builds of one *edition* give the same tokens, which `fingerprint` checks on each machine. In every pool, each
edition has its own part of etcd, and so its own planner and rings. They share the roster and the keys.
"""

import re
from collections.abc import Collection

from msgspec import Struct

from relay.fields import Count


class Protocols(Struct, frozen=True, array_like=True):
    oldest: Count
    newest: Count

    def __contains__(self, protocol: int) -> bool:
        return self.oldest <= protocol <= self.newest

    def __str__(self) -> str:
        return f"{self.oldest} to {self.newest}" if self.oldest < self.newest else str(self.newest)

    @classmethod
    def parse(cls, text: str) -> "Protocols":
        """What `str` gave. Anything else is UNSTATED."""
        found = re.fullmatch(r"([0-9]{1,6})(?: to ([0-9]{1,6}))?", text)
        return cls(int(found[1]), int(found[2] or found[1])) if found else UNSTATED

    def differences(self, theirs: "Protocols") -> list[str]:
        """As `fingerprint.differences` words them. Empty if the two can talk."""
        can_talk = max(self.oldest, theirs.oldest) <= min(self.newest, theirs.newest)
        return [] if can_talk else [f"protocol ({self} here, {theirs} there)"]

    def commonest(self, others: Collection["Protocols"]) -> int:
        """The one of ours that most of them speak, and the newest in a tie."""
        newest_first = range(self.newest, self.oldest - 1, -1)
        return max(newest_first, key=lambda protocol: sum(protocol in each for each in others))


UNSTATED = Protocols(0, 0)  # It meets no build's range.
# In which an agent's call, and a control server's reply, state their ranges.
PROTOCOLS_HEADER = "Relay-Protocols"
# Raise the newest when a message, or what one means, changes. CONTRIBUTING.md has the steps.
SPOKEN = Protocols(oldest=13, newest=13)
# Raise it when any request would get other tokens: by its prompt, the arithmetic or a grammar.
EDITION = 6
