"""Profiles: the sites of a local cluster, the links between them and the modelled cost of a step."""

import re
import tomllib
from importlib.resources import files
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from relay.errors import UserError
from relay.system.user_files import read_text

DEFAULT_PROFILE = "harbourline"
CITIES = ("sydney", "melbourne", "perth", "brisbane")
_CHANGE = r",(\w+=[\d.]+)"

Amount = Annotated[float, Meta(ge=0, le=1e6)]
SiteName = Annotated[str, Meta(pattern="^[A-Za-z][A-Za-z0-9_-]*$", max_length=40)]


class Profile(Struct, frozen=True, forbid_unknown_fields=True):
    hops_ms: Annotated[tuple[Amount, ...], Meta(min_length=1)]  # One way, from each site to the next.
    link_mbit_s: Annotated[float, Meta(gt=0, le=1e6)] = 1000
    jitter_ms: Amount = 0
    loss_percent: Annotated[float, Meta(ge=0, le=100)] = 0  # Of the packets between sites, each way...
    loss_burst: Annotated[int, Meta(ge=1, le=1000)] = 1  # ...in runs of this many.
    mtu_bytes: Annotated[int, Meta(ge=576, le=9000)] = 1500  # In the emulator. Under 1,228 blocks our UDP.
    layer_step_ms: Amount = 0
    layer_row_us: Amount = 0
    site_names: tuple[SiteName, ...] = msgspec.field(default=(), name="sites")

    def __post_init__(self) -> None:
        if not len(self.sites) == len(set(self.sites)) == len(self.hops_ms):
            raise ValueError("`sites` must name one distinct site for each of `hops_ms`")

    @property
    def sites(self) -> tuple[str, ...]:
        numbered = (f"site{index + 1}" for index in range(len(CITIES), len(self.hops_ms)))
        return self.site_names or (*CITIES, *numbered)[: len(self.hops_ms)]

    @property
    def summary(self) -> str:
        delays = ", ".join(f"{ms:g}" for ms in self.hops_ms)
        parts = [f"links of {self.link_mbit_s:g} Mbit/s, delayed by {delays} ms"]
        if self.layer_step_ms or self.layer_row_us:
            parts.append("layers slowed to cost what a large model's would")
        return ", and ".join(parts)

    def delay_ms(self, source: str, target: str) -> float:
        """One way. Sites that are not neighbours on the ring are as far apart as its longest hop."""
        here, there = self.sites.index(source), self.sites.index(target)
        if here == there:
            return 0
        if there == (here + 1) % len(self.sites):
            return self.hops_ms[here]
        if here == (there + 1) % len(self.sites):
            return self.hops_ms[there]
        return max(self.hops_ms)


def shipped_profiles() -> dict[str, Profile]:
    tables = tomllib.loads((files("relay.testbed") / "profiles.toml").read_text())
    return msgspec.convert(tables, dict[str, Profile])


def load_profile(choice: str) -> Profile:
    """A shipped profile's name, a TOML file, or FILE:NAME for a table other than the file's first.

    Any of these may be followed by changes, as in `harbourline,loss_percent=1,loss_burst=4`.
    """
    base, changes = _split(choice)
    values = msgspec.to_builtins(_load_base(base)) | dict(change.split("=") for change in changes)
    try:
        return msgspec.convert(values, Profile, strict=False)
    except msgspec.ValidationError as error:
        raise UserError(f"{choice} is not a profile: {error}") from None


def profile_label(choice: str) -> str:
    """For the names of files."""
    base, changes = _split(choice)
    return ",".join([Path(base).stem, *changes])


def _split(choice: str) -> tuple[str, list[str]]:
    return re.sub(_CHANGE, "", choice), re.findall(_CHANGE, choice)


def _load_base(choice: str) -> Profile:
    shipped = shipped_profiles()
    if choice in shipped:
        return shipped[choice]
    path, _, name = (choice, "", "") if Path(choice).is_file() else choice.rpartition(":")
    if not Path(path).is_file():
        raise UserError(f"no profile {choice!r}: give a TOML file or one of {', '.join(shipped)}")
    try:
        return msgspec.convert(_table(tomllib.loads(read_text(Path(path))), name), Profile)
    except (ValueError, msgspec.ValidationError) as error:
        raise UserError(f"{path} is not a profile: {error}") from None


def _table(document: dict[str, Any], name: str) -> Any:
    tables = [value for value in document.values() if isinstance(value, dict)]
    if tables and (strays := [key for key in document if key in Profile.__struct_encode_fields__]):
        raise ValueError(f"{strays[0]} is outside its tables; move it into one")
    if not name:
        return tables[0] if tables else document
    if name not in document:
        raise ValueError(f"it has no table [{name}]")
    return document[name]
