"""`relay tenants`: each tenant's weight and limits."""

from collections.abc import Sequence
from typing import Annotated

import typer
from typer import Argument, Option

from relay.cli.common.admin import Cluster
from relay.cli.common.groups import with_groups
from relay.cli.common.tables import AsJson, json_text, table
from relay.cluster.keys.key_commands import check_tenant
from relay.cluster.keys.tenants import SetTenant, Tenant

tenants = typer.Typer(no_args_is_help=True, help="Set and list tenants' weights and limits.")


@tenants.command("set")
@with_groups
def set_tenant(
    name: Annotated[str, Argument(help="As in its keys. Without keys, as in its requests' `user`.")],
    cluster: Cluster,
    weight: Annotated[float | None, Option(help="Its share of a busy ring. It begins as 1.")] = None,
    max_streams: Annotated[int | None, Option(help="Open at once, on all gateways. 0 is no limit.")] = None,
    tokens_per_minute: Annotated[int | None, Option(help="Prompt and output. 0 is no limit.")] = None,
) -> None:
    """Change what you name, for its new requests on every gateway. The rest stays as it is."""
    check_tenant(name)
    (request := SetTenant(name, weight, max_streams, tokens_per_minute)).check()
    typer.echo(_table(cluster.call("POST", "tenants", list[Tenant], [request])))


@tenants.command("list")
@with_groups
def list_tenants(cluster: Cluster, as_json: AsJson = False) -> None:
    """Show every tenant that has a setting, or one of the cluster's keys."""
    found = cluster.call("GET", "tenants", list[Tenant])
    typer.echo(json_text(found) if as_json else _table(found))


def _table(found: Sequence[Tenant]) -> str:
    rows = (
        (each.name, f"{each.weight:g}", str(each.max_streams or "-"), str(each.tokens_per_minute or "-"))
        for each in found
    )
    return table(("tenant", "weight", "max-streams", "tokens-per-minute"), rows)
