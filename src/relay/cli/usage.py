"""`relay usage`: what each tenant has used, over all gateways."""

from datetime import datetime
from typing import Annotated
from urllib.parse import urlencode

from typer import Option, echo

from relay.accounts.totals import Usage, UsageReport
from relay.cli.common.admin import Cluster
from relay.cli.common.groups import with_groups
from relay.cli.common.tables import AsJson, json_text, shown, table
from relay.errors import UserError

DAY = ["%Y-%m-%d"]


@with_groups
def usage(
    cluster: Cluster,
    tenant: Annotated[str | None, Option(help="Only this tenant's.")] = None,
    since: Annotated[datetime | None, Option(formats=DAY, help="The first day to count, in UTC.")] = None,
    until: Annotated[datetime | None, Option(formats=DAY, help="The last day to count.")] = None,
    # There is no gain to measure, and no journal entry. Off because a bill needs only the sums.
    by_day: Annotated[bool, Option("--by-day", help="A row for each day.")] = False,
    # Off so that totals can be read while a gateway is down (journal/usage.md). Turn it on to make a bill.
    strict: Annotated[bool, Option("--strict", help="Fail even if usage only may be missing.")] = False,
    as_json: AsJson = False,
) -> None:
    """Show requests and tokens, by tenant and model."""
    days = {"since": since and since.date(), "until": until and until.date()}
    query = {name: value for name, value in {"tenant": tenant, **days}.items() if value is not None}
    encoded = urlencode(query | {"by_day": int(by_day)}, errors="replace")
    found = cluster.call("GET", f"usage/report?{encoded}", UsageReport)
    heading = (*["day"] * by_day, "tenant", "model", "requests", "prompt", "cached", "output")
    print(json_text(found.usage) if as_json else table(heading, map(_row, found.usage)))
    for gap in found.gaps:
        echo(f"This {'lacks' if gap.is_certain else 'may lack'} {gap}", err=True)
    if any(gap.is_certain or strict for gap in found.gaps):
        raise UserError("these totals are not known to be whole")


def _row(each: Usage) -> tuple[str, ...]:
    counts = each.requests, each.prompt_tokens, each.cached_tokens, each.output_tokens
    return (*filter(None, [each.day]), shown(each.tenant), each.model, *map(str, counts))
