"""`relay usage`: what each tenant has used, over all gateways."""

from datetime import datetime
from typing import Annotated
from urllib.parse import urlencode

from typer import Option

from relay.cli.admin import Cluster
from relay.cli.groups import with_groups
from relay.cli.tables import AsJson, json_text, shown, table
from relay.gateway.accounts.totals import Usage

DAY = ["%Y-%m-%d"]


@with_groups
def usage(
    cluster: Cluster,
    tenant: Annotated[str | None, Option(help="Only this tenant's.")] = None,
    since: Annotated[datetime | None, Option(formats=DAY, help="The first day to count, in UTC.")] = None,
    until: Annotated[datetime | None, Option(formats=DAY, help="The last day to count.")] = None,
    # There is no gain to measure, and no journal entry. Off because a bill needs only the sums.
    by_day: Annotated[bool, Option("--by-day", help="A row for each day.")] = False,
    as_json: AsJson = False,
) -> None:
    """Show requests and tokens, by tenant and model."""
    days = {"since": since and since.date(), "until": until and until.date()}
    query = {name: value for name, value in {"tenant": tenant, **days}.items() if value is not None}
    path = f"usage?{urlencode(query | {'by_day': int(by_day)}, errors='replace')}"
    found = cluster.call("GET", path, list[Usage])
    heading = (*["day"] * by_day, "tenant", "model", "requests", "prompt", "cached", "output")
    print(json_text(found) if as_json else table(heading, map(_row, found)))


def _row(each: Usage) -> tuple[str, ...]:
    counts = each.requests, each.prompt_tokens, each.cached_tokens, each.output_tokens
    return (*filter(None, [each.day]), shown(each.tenant), each.model, *map(str, counts))
