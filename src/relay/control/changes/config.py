"""What `relay config` sends to `/admin/config`, and how a setting is read from it."""

from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import Annotated, Any

import typer
from msgspec import Struct

from relay.cluster.settings import check_timeouts
from relay.control.changes.commands import ModelName, PoolInfo
from relay.errors import UserError
from relay.fields import MAX_STAGES
from relay.options import LiveOptions, MostRings, ServingOptions, check_site, listed

Value = str | bool | int | float | None

OF_CLUSTER = tuple(each.name for each in fields(LiveOptions))  # Running nodes take these up.
OF_LAYOUT = ("stages", "rings", "sites")
# These change no token either, but workers start with them. So they take a new pool of the same model.
OF_POOL = ("speculation", "standby", "tcp_only", "kv_cache_tokens", "kv_disk_gb", *OF_LAYOUT)


class SetConfig(Struct, frozen=True, forbid_unknown_fields=True):
    settings: dict[str, Value]  # By a flag's name, without its dashes. None or "" stands for its default.
    model: ModelName | None = None
    allow_downtime: bool = False
    wait: bool = True


class Setting(Struct, frozen=True):
    name: str
    value: Value
    model: str | None = None  # None if it is the whole cluster's.


class ConfigChange(Struct, frozen=True):
    settings: list[Setting]
    pool: PoolInfo | None = None  # The one that takes them up, if running nodes cannot.


@dataclass(frozen=True, kw_only=True)
class _Flags(ServingOptions):
    stages: Annotated[int, typer.Option(min=1, max=MAX_STAGES)] = 1
    rings: MostRings = None
    sites: str = ""


def dashed(name: str) -> str:
    return name.replace("_", "-")


def typed(value: Value | tuple[str, ...]) -> str:
    """As it would be given."""
    if isinstance(value, tuple):
        return ",".join(value)
    if isinstance(value, bool):
        return str(value).lower()
    return f"{value:g}" if isinstance(value, float) else "" if value is None else str(value)


def read_settings(given: Mapping[str, Value]) -> dict[str, Any]:
    """By their fields' names, each read and checked as its flag is. Raises UserError."""
    if not given:
        raise UserError("name a setting, as in max-queue-s=10")
    named = {name.lstrip("-").replace("-", "_"): value for name, value in given.items()}
    check_timeouts(values := {name: _read(name, value) for name, value in named.items()})
    return values


def _read(name: str, value: Value) -> Any:
    if name not in (*OF_CLUSTER, *OF_POOL):
        if hasattr(_Flags, name):
            raise UserError(
                f"{dashed(name)} belongs to the model; give it to `relay model replace` or `relay serve`"
            )
        known = ", ".join(map(dashed, (*OF_CLUSTER, *OF_POOL)))
        raise UserError(f"a cluster has no setting {dashed(name)[:100]!r}; there are {known}")
    try:
        found = getattr(_Flags, name) if value in (None, "") else _parsed(name, str(value))
        if found != found:
            raise typer.BadParameter("it must be a number")
        return tuple(map(check_site, listed(found))) if name == "sites" else found
    except typer.BadParameter as error:
        raise UserError(f"{dashed(name)} cannot be that: {error.message[:200]}") from None


def _parsed(name: str, text: str) -> Any:
    if isinstance(getattr(_Flags, name), bool):  # Its flag takes no value.
        if text.lower() not in ("true", "false"):
            raise typer.BadParameter("it is true or false")
        return text.lower() == "true"
    (app := typer.Typer(add_completion=False)).command()(_Flags)
    flags = typer.main.get_command(app).main([f"--{dashed(name)}={text}"], standalone_mode=False)
    return getattr(flags, name)
