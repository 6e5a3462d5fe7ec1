"""`relay keys`: make, list, revoke and import the cluster's API keys."""

import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from relay.cli.common.admin import Cluster
from relay.cli.common.groups import with_groups
from relay.cli.common.piped_keys import Piped, read_piped
from relay.cli.common.tables import AsJson, json_text, table
from relay.cluster.keys.key_commands import (
    CreatedKey,
    CreateKey,
    Imported,
    ImportedKey,
    ImportKeys,
    KeyInfo,
    RevokeKeys,
    some_of,
)
from relay.coordinator.keys.keys_file import read_lines
from relay.errors import UserError

keys = typer.Typer(no_args_is_help=True, help="Make, list, revoke and import the cluster's API keys.")


@keys.command()
@with_groups
def create(
    tenant: Annotated[str, Argument(help="Whose it is. `operator` may also read /status and /metrics.")],
    cluster: Cluster,
    # Lets the key use /admin. There is no gain to measure. Off because its holder can make and revoke every
    # key. Turn it on to run these commands with --url. See journal/api-keys.md.
    admin: Annotated[bool, Option("--admin", help="It may also change the cluster, by /admin.")] = False,
    note: Annotated[str, Option(help="What it is for, to show in the list.")] = "",
) -> None:
    """Print a new key. Only its digest is kept, so it cannot be shown again."""
    request = CreateKey(tenant, admin, note)
    request.check()
    made = cluster.call("POST", "keys", CreatedKey, request)
    typer.echo(made.key)
    if made.warning:
        typer.echo(made.warning, err=True)


@keys.command("list")
@with_groups
def list_keys(cluster: Cluster, as_json: AsJson = False) -> None:
    """Show every key's id, tenant and state. Those in an --api-keys file are not the cluster's."""
    found = cluster.call("GET", "keys", list[KeyInfo])
    typer.echo(json_text(found) if as_json else _table(found))


@keys.command()
@with_groups
def revoke(
    cluster: Cluster,
    ids: Annotated[
        list[str] | None, Argument(help="From `relay keys list`, or `-` for keys or ids on standard input.")
    ] = None,
    tenant: Annotated[str | None, Option(help="Every key of this tenant.")] = None,
    not_in: Annotated[Path | None, Option(help="Every key that this file lacks, but for admin keys.")] = None,
    # There is no gain to measure. Off because a revocation cannot be undone, and a selection may be wider
    # than was meant. Turn it on once you have read what it selects. See journal/api-keys.md.
    yes: Annotated[bool, Option("--yes", help="Revoke what --tenant or --not-in selects.")] = False,
) -> None:
    """End keys for good, on every gateway, whatever file lists them. Open streams go on."""
    if sum([bool(ids), tenant is not None, not_in is not None]) != 1:
        raise UserError("say which keys, by one of: their ids, `-`, --tenant NAME or --not-in FILE")
    if not all(each.isprintable() for each in (*(ids or ()), tenant or "")):
        raise UserError("an id or a tenant is printable text")
    piped = Piped([], [], [])
    if "-" in (ids or ()):
        text = sys.stdin.buffer.read().decode("utf-8-sig", errors="replace")
        piped = read_piped(text, lambda: cluster.call("GET", "keys", list[KeyInfo]))
    request = RevokeKeys(
        ids=[*piped.ids, *(each for each in ids or () if each != "-")],
        sha256=piped.digests,
        tenant=tenant,
        not_in=[line.digest for line in read_lines(not_in).values()] if not_in else None,
        dry_run=not (ids or yes),
    )
    found = cluster.call("POST", "keys/revoke", list[KeyInfo], request)
    typer.echo(_table(found))
    if request.dry_run and found:
        raise UserError("nothing has changed; to revoke those keys for good, add --yes")
    if piped.doubts:
        raise UserError(
            f"the cluster has no such key or id ({some_of(piped.doubts)}); a key that is only in a file, "
            "or that grep or diff gave a prefix, still works until you pipe in the key itself, alone. "
            "Every key that was given is revoked"
        )
    if unknown := [each.id for each in found if each.tenant is None]:
        typer.echo(f"Not among the cluster's keys, but now refused in any file: {some_of(unknown)}", err=True)


@keys.command("import")
@with_groups
def import_keys(
    file: Annotated[Path, Argument(help="KEY TENANT, or KEY, on each line.")], cluster: Cluster
) -> None:
    """Make a file's keys the cluster's. It only adds, and adds nothing if any line is refused."""
    lines = read_lines(file)
    request = ImportKeys([ImportedKey(line.digest, line.tenant, number) for number, line in lines.items()])
    counts = cluster.call("POST", "keys/import", Imported, request)
    typer.echo(f"Keys added: {counts.added:,}. Known already: {counts.known:,}.")


def _table(found: Sequence[KeyInfo]) -> str:
    return table(("id", "tenant", "state", "created", "note"), map(_row, found))


def _row(key: KeyInfo) -> tuple[str, str, str, str, str]:
    state = "revoked" if key.revoked else "admin" if key.admin else "active"
    return key.id, key.tenant or "-", state, f"{key.created:%Y-%m-%d}" if key.created else "-", key.note
