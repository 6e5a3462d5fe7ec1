"""`relay explain`: one request's record, in words."""

from collections.abc import Iterator
from typing import Annotated
from urllib.parse import urlencode

from typer import Argument

from relay.accounts.records import COMPLETE, UNFINISHED, RequestRecord
from relay.cli.common.admin import Cluster
from relay.cli.common.groups import with_groups
from relay.cli.common.tables import AsJson, json_text, shown
from relay.errors import UserError

ENDINGS = {
    COMPLETE: "It was complete after {duration_s:.2f} s.",
    "disconnected": "Its client left after {duration_s:.2f} s.",
    UNFINISHED: "It has no ending on record: it is still open, or its front was lost.",
}


@with_groups
def explain(
    request_id: Annotated[str, Argument(help="The X-Request-Id of its reply.")],
    cluster: Cluster,
    as_json: AsJson = False,
) -> None:
    """Say what became of a request. Of several with one id, --json has only the latest."""
    path = f"requests?{urlencode({'id': request_id}, errors='replace')}"
    if not (found := cluster.call("GET", path, list[RequestRecord])):
        raise UserError(
            "no gateway that answers has a record of that id; "
            "each keeps only its own latest requests, so see `relay status` for any that is down"
        )
    print(json_text(found[0]) if as_json else "\n\n".join("\n".join(_in_words(each)) for each in found))


def _in_words(record: RequestRecord) -> Iterator[str]:
    yield f"{record.request_id} came to {record.front}{record.path or ''} at {record.arrived:%F %T} UTC."
    if record.tenant is None:
        yield "It had no valid key."
    else:
        key = f", by the key {record.key}" if record.key else ""
        yield f"Its tenant was {shown(record.tenant)}{key}."
    if record.queued_s is not None:
        yield f"It waited {record.queued_s:.2f} s to begin."
    if record.first_token_s is not None:
        prompt = f"{record.cached_tokens:,} of its prompt's {record.prompt_tokens:,} tokens cached"
        yield f"Its first token came after {record.first_token_s:.2f} s, with {prompt}."
    if record.resumed_tokens:
        yield f"It resumed a stream of {record.resumed_tokens:,} tokens."
    if record.rings:
        rings = " and then ".join(f"ring {number}" for number in record.rings)
        yield f"It ran on {rings} of {record.model}, through {' and then '.join(record.gateways)}."
        drafts = (
            f"{record.accepted_drafts:,} of the {record.generated_tokens:,} on record were accepted drafts"
        )
        yield f"Its output had {record.output_tokens:,} tokens; {drafts}."
    if on_rings := record.recoveries - record.carried:
        yield f"It recovered from a ring that stalled or was lost, {_times(on_rings)}."
    if record.carried:
        yield f"It lost or left a gateway's coordinator and went on, {_times(record.carried)}."
    yield _ending(record)


def _ending(record: RequestRecord) -> str:
    if record.outcome in ENDINGS:
        return ENDINGS[record.outcome].format(duration_s=record.duration_s)
    fate = f"was refused with {record.status}" if record.queued_s is None else "ended with the error"
    return f"It {fate} {record.outcome} after {record.duration_s:.2f} s."


def _times(count: int) -> str:
    return "once" if count == 1 else f"{count} times"
