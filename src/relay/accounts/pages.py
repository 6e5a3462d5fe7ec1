"""The messages by which usage logs are copied. No I/O."""

from msgspec import Struct

from relay.accounts.totals import Entry

PAGE_ROWS = 2000  # Copying so many holds up the coordinator's writes for some tens of milliseconds.
COPY_EVERY_S = 2.0
# Of a processor, for copying old rows. Gateways seem lost when they are overloaded, which that would prolong.
CATCHING_UP_SHARE = 0.2


class Page(Struct, frozen=True):
    """What brings a usage log's copy from one version to a later one.

    It has the closed rows between those versions, and all the open ones.
    """

    usage_log: str
    after: int
    version: int
    entries: list[Entry]


class UsageLogs(Struct, frozen=True):
    """What a gateway's agent is told, and answers."""

    versions: dict[str, int]  # Of every usage log that the sender has.
    pages: list[Page] = []  # Some of what the receiver was last known to lack.
    # How far that gateway's own coordinator has got, if it cannot write its usage log.
    unwritten: dict[str, int] = {}

    def note(self, page: Page) -> None:
        if page.after <= self.versions.get(page.usage_log, 0) < page.version:
            self.versions[page.usage_log] = page.version
