"""`relay status`: every node's role and every ring's state, as a gateway sees them."""

from typing import TYPE_CHECKING, Annotated

from typer import Option

from relay.cli.common.client_options import DEFAULT_URL, ApiKey, Url
from relay.errors import UserError

if TYPE_CHECKING:
    from rich.console import Console
    from rich.table import Table

    from relay.cluster.plan import Why
    from relay.gateway.status import Node, RingSummary, Status
    from relay.ring.messages import DraftLimit

TIMEOUT_S = 10.0
MOST_LISTED_NODES = 60  # With more, only those in trouble are listed, unless a pool is asked for.
PIPE_COLUMNS = 200  # A pipe has no edge to wrap at.

DRAFT_LIMITS: "dict[DraftLimit, str]" = {
    "none": "nothing but how well the text can be guessed",
    "off": "--speculation off",
    "fixed_depth": "the fixed depth that --speculation sets",
    "ledger_rests": "the speculation budget, which has stopped them: they cost more than they saved",
    "ledger_funds": "the speculation budget's funds: they have not yet saved enough to pay for more",
    "floor": "the slowdown guard: the slowest streams have fallen behind speculation off",
    "prompts": "waiting prompts, which go first",
    "load": "the load on its slowest stage",
    "links": "its slowest link",
    "slow_start": "its slow start, while it measures its links",
    "takeover": "a takeover: another ring's streams are resuming on it",
}
WHY_REPLACED: "dict[Why, str]" = {
    "silent": "which had fallen silent",
    "gone": "which had stopped or restarted",
    "slow": "which was a straggler",
    "drained": "which was draining",
    "home": "to be in the city that its ring was planned with",
    "moved": "to have more memory",
}
_COLOURS = {"healthy": "green", "serving": "green", "draining": "yellow", "suspected": "yellow"}


def status(
    url: Url = DEFAULT_URL,
    # Output that a program can read. There is no gain to measure, and no journal entry. Off because people
    # read tables more easily. Turn it on in scripts.
    as_json: Annotated[bool, Option("--json", help="Print JSON instead of tables.")] = False,
    pool: Annotated[str | None, Option(help="Show this pool or cell alone, and in full.")] = None,
    api_key: ApiKey = None,
) -> None:
    """Show the nodes and rings of a running cluster."""
    import msgspec
    from rich.console import Console

    from relay.gateway.status import Status

    document = fetch_status(url, api_key, pool)
    if as_json:
        print(msgspec.json.format(document).decode())
        return
    cluster = msgspec.json.decode(document, type=Status)
    console = Console(highlight=False)
    if not console.is_terminal:
        console.width = PIPE_COLUMNS
    readiness = "[green]ready[/]" if cluster.ready else "[red]not ready[/]"
    console.print(f"[bold]{cluster.model}[/] is {readiness}. Streams recovered here: {cluster.recoveries}.")
    if cluster.emulated:
        console.print(f"Its cities are emulated: {cluster.emulated}.")
    why = cluster.problem and f"Why: {cluster.problem}"
    for line in filter(None, (why, cluster.next_ring, *cluster.notices, *cluster.about_drafters())):
        console.print(line, markup=False, soft_wrap=True)
    is_large = pool is None and len(cluster.nodes) > MOST_LISTED_NODES
    if is_large or len(cluster.pools) > 1:
        _print_pools(console, cluster, is_large=is_large)
    else:
        _print_pool(console, cluster)


def _print_pools(console: "Console", cluster: "Status", *, is_large: bool) -> None:
    from msgspec.structs import replace

    console.print(_pool_table(cluster))
    for pool in cluster.pools:
        if pool.problem:
            console.print(f"{pool.id} is not serving: {pool.problem}", markup=False, soft_wrap=True)
    if not is_large:
        console.print(_node_table(_part_of(cluster, None)))
        for pool in cluster.pools:
            console.print(f"The pool {pool.id}, of {pool.model}:", markup=False, style="bold")
            _print_pool(console, _part_of(cluster, pool.id))
        return
    if troubled := [node for node in cluster.nodes if node.health != "healthy"]:
        console.print(_node_table(replace(cluster, nodes=troubled[:MOST_LISTED_NODES], rings=[])))
    gateways = sum(node.role == "gateway" for node in cluster.nodes)
    console.print(f"Gateways: {gateways}. Nodes that are not healthy: {len(troubled)}.")
    console.print("`relay status --pool POOL` lists a pool's rings, nodes and links.")


def _part_of(cluster: "Status", pool: str | None) -> "Status":
    from msgspec.structs import replace

    return replace(
        cluster,
        nodes=[each for each in cluster.nodes if each.pool == pool],
        rings=[each for each in cluster.rings if each.pool == pool],
        links=[each for each in cluster.links if each.pool == pool],
    )


def _pool_table(cluster: "Status") -> "Table":
    table = _table("pool", "model", "state", "rings serving", "streams", "stages", "spares", "not healthy")
    for pool in sorted(cluster.pools, key=lambda each: (each.model, len(each.id), each.id)):
        part = _part_of(cluster, pool.id)
        counts = (
            sum(ring.report["sequences"] for ring in part.rings if ring.report and ring.state != "down"),
            *(sum(node.role == role for node in part.nodes) for role in ("stage", "spare")),
            sum(node.health != "healthy" for node in part.nodes),
        )
        state = _coloured("down" if pool.problem else "serving") if pool.is_named else "starting or retiring"
        serving = sum(ring.state == "serving" for ring in part.rings)
        table.add_row(pool.id, pool.model, state, f"{serving} of {len(part.rings)}", *map(str, counts))
    return table


def _print_pool(console: "Console", cluster: "Status") -> None:
    from relay.gateway.status import WHY_TCP

    console.print(_ring_table(cluster))
    console.print(_draft_limits(cluster), end="", soft_wrap=True)
    console.print(_node_table(cluster))
    console.print(_replacements(cluster), end="", markup=False, soft_wrap=True)
    if (prompts := _prompt_table(cluster)).row_count:
        console.print(prompts)
    if cluster.links:
        console.print(_link_table(cluster))
    for link in cluster.links:
        if why := WHY_TCP.get(link.figures["why_tcp"]):
            console.print(f"{link.source} > {link.target} is on TCP: {why}.", markup=False)


def fetch_status(url: str, api_key: str | None, pool: str | None = None) -> bytes:
    import httpx

    from relay.gateway.own_key import OwnKey
    from relay.transport.http_client import client_for

    headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
    try:
        with client_for(url, timeout=TIMEOUT_S, params={} if pool is None else {"pool": pool}) as http:
            response = http.get(f"{url}/status", headers=headers)
            if response.status_code in (401, 403):
                response = http.get(f"{url}/status", auth=OwnKey(url))
    except (httpx.TransportError, httpx.InvalidURL) as error:
        raise UserError(
            f"No gateway answers at {url} ({error}). Start `relay serve`, or pass --url."
        ) from None
    if response.status_code in (401, 403):
        raise UserError("The gateway wants an operator's API key. Pass --api-key, or set RELAY_API_KEY.")
    if response.status_code == 404 and pool:
        raise UserError(f"The cluster has no pool {pool}. `relay status` lists them.")
    if response.status_code == 503 and pool:
        raise UserError(f"No gateway of the pool {pool} answers just now.")
    if response.status_code != 200:
        raise UserError(f"{url}/status answered {response.status_code}. Is --url a gateway's?")
    return response.content


def _table(*headings: str) -> "Table":
    from rich import box
    from rich.table import Table

    return Table(*headings, box=box.SIMPLE_HEAD, pad_edge=False, collapse_padding=True)


def _ring_table(cluster: "Status") -> "Table":
    table = _table("ring", "state", "generation", "streams", "trip", "cache", "price", "drafts accepted")
    for ring in cluster.rings:
        table.add_row(str(ring.ring), _coloured(ring.state), str(ring.generation), *_ring_figures(ring))
    return table


def _ring_figures(ring: "RingSummary") -> list[str]:
    if (report := ring.report) is None:
        return []
    tally = report["tally"]
    return [
        str(report["sequences"]),
        f"{report['trip_s'] * 1000:.0f} ms",
        f"{report['reserved_pages'] / max(report['capacity_pages'], 1):.0%}",
        f"{report['price']:.2f}",
        f"{tally['accepted']} of {tally['drafts']}",
    ]


def _draft_limits(cluster: "Status") -> str:
    limits = {ring.ring: DRAFT_LIMITS[ring.report["draft_limit"]] for ring in cluster.rings if ring.report}
    return "".join(f"Drafts on ring {ring} are limited by {limit}.\n" for ring, limit in limits.items())


def _replacements(cluster: "Status") -> str:
    moves = ((node.name, node.replaced) for node in cluster.nodes if node.replaced)
    return "".join(
        f"{name} took its stage from {was.name}, {WHY_REPLACED[was.why]}.\n" for name, was in moves
    )


def _prompt_table(cluster: "Status") -> "Table":
    table = _table("long prompt", "ring", "tokens read", "of", "", "waited")
    for ring in cluster.rings:
        for turn, prompt in enumerate(ring.report.get("prompts", ()) if ring.report else (), 1):
            done, tokens = prompt["done_tokens"], prompt["tokens"]
            figures = (
                f"{done:,}",
                f"{tokens:,}",
                f"{done / max(tokens, 1):.0%}",
                f"{prompt['waited_s']:.0f} s",
            )
            table.add_row(str(turn), str(ring.ring), *figures)
    return table


def _node_table(cluster: "Status") -> "Table":
    busy: dict[tuple[int | None, int | None], str] = {
        (ring.ring, stage): f"{load['busy_share']:.0%}"
        for ring in cluster.rings
        for stage, load in enumerate(ring.report["loads"] if ring.report else ())
    }
    table = _table("node", "role", "site", "health", "layers", "busy", "pid", "address")
    for node in cluster.nodes:
        table.add_row(
            node.name,
            _role(node),
            node.site,
            _coloured(node.health),
            f"{node.layers[0]}-{node.layers[1] - 1}" if node.layers else "",
            busy.get((node.ring, node.stage), "") if node.role == "stage" else "",
            str(node.pid or ""),
            node.url or node.address,
        )
    return table


def _link_table(cluster: "Status") -> "Table":
    table = _table("link", "by", "round trip", "loss", "parity", "packets lost", "blocks resent")
    for link in cluster.links:
        seen = link.figures
        table.add_row(
            f"{link.source} > {link.target}",
            f"UDP, {seen['packet_bytes']} B" if seen["packet_bytes"] else "[yellow]TCP[/]",
            f"{seen['round_trip_s'] * 1000:.0f} ms" if seen["round_trip_s"] else "",
            f"{seen['loss']:.2%}" if seen["packet_bytes"] else "",
            f"{seen['parity_packets'] / max(seen['data_packets'], 1):.0%}",
            str(seen["lost_packets"]),
            str(seen["resent_blocks"]),
        )
    return table


def _role(node: "Node") -> str:
    return node.role if node.ring is None else f"{node.role} {node.ring}.{node.stage}"


def _coloured(state: str) -> str:
    return f"[{_COLOURS.get(state, 'red')}]{state}[/]"
