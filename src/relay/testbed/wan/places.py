"""Where the processes of a local cluster run: all on loopback, or each in its city's network namespace."""

from collections.abc import Sequence
from dataclasses import dataclass

from relay.processes import LOOPBACK


@dataclass(frozen=True, slots=True)
class Places:
    sites: Sequence[str]
    wan: str | None = None  # Its name. None is loopback.

    def address(self, site: str) -> str:
        return f"10.201.0.{self.sites.index(site) + 1}" if self.wan else LOOPBACK

    def namespace(self, site: str) -> str:
        return f"{self.wan}-{site}"

    def inside(self, site: str, command: Sequence[str]) -> list[str]:
        """`ip` replaces itself with the command, so signals reach the right process."""
        return ["ip", "netns", "exec", self.namespace(site), *command] if self.wan else list(command)
