"""`python -m tools scale`, and its parts for machines of their own."""

import json
import math
import re
import shutil
import tempfile
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from relay.cli.common.admin import Cluster
from relay.cli.common.groups import with_groups
from relay.errors import UserError
from relay.options import NodeOptions, check_site, listed
from relay.system.processes import PORT_BLOCKS, Ports, temporary_folder, wait_until
from tools.scale.options import SITES, Limited, Loss, Pace, Traffic

Json = Annotated[bool, Option("--json", help="Print the figures as one line of JSON.")]
FirstPort = Annotated[
    int | None,
    Option(min=1, max=60_000, help="Hollow workers take free ports from here on.", show_default="any"),
]
Start = Annotated[float | None, Option(help="Seconds since the epoch.", show_default="now")]
StateDir = Annotated[Path | None, Option(help="A new folder, in which the logs are kept.")]

scale = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@scale.callback(invoke_without_command=True)
@with_groups
def whole_run(
    context: typer.Context,
    traffic: Traffic,
    pace: Pace,
    limits: Limited,
    rings: Annotated[int, Option(min=1, max=1000, help="Of four hollow stages each.")] = 4,
    gateways: Annotated[int | None, Option(min=1, max=100, show_default="two for each cell, or 3")] = None,
    tenants: Annotated[int, Option(min=1, max=100_000, help="Each has an API key.")] = 10_000,
    lose: Annotated[
        list[Loss] | None,
        Option(help="After a third of --seconds. If repeated, each has a run, on what the last one left."),
    ] = None,
    hollow_processes: Annotated[int | None, Option(min=1, show_default="enough that none is full")] = None,
    idle_s: Annotated[int, Option(min=0, help="First, a run of this long with no streams.")] = 0,
    state_dir: StateDir = None,
    node_port: FirstPort = None,
    as_json: Json = False,
) -> None:
    """Load real gateways, with hollow workers. Exits 1 for a wrong or cut stream, or a wrong bill."""
    if context.invoked_subcommand:
        return
    from tools.scale.cluster import HollowCluster, Layout
    from tools.scale.outcomes import Outcome, usage_check
    from tools.scale.run import await_forming, measure, set_limits

    layout, began_s = Layout.of(rings, gateways), time.monotonic()
    if Loss.GATEWAY in (lose or ()) and layout.gateways < 3:
        raise UserError("a cluster outlives a gateway only if it has three; give more --gateways")
    tell = partial(_tell, began_s)
    with ExitStack() as stack:
        cluster = HollowCluster(_new_folder(state_dir, stack), layout, stack)
        tell(f"Starting {layout.gateways} gateways")
        cluster.start_gateways(tenants, ["--front-processes=1"])
        cluster.start_workers(pace, node_port, hollow_processes)
        least = await_forming(cluster, tell)
        formed_s = round(time.monotonic() - began_s, 1)
        set_limits(Cluster(state_dir=cluster.gateways[0].folder.path), cluster.api_keys, limits)
        runs = [(Traffic(streams=0, seconds=idle_s), Loss.NOTHING)] if idle_s else []
        runs += [(traffic, loss) for loss in lose or [Loss.NOTHING]]
        has_failed, so_far = False, list[Outcome]()
        for load, loss in runs:
            tell(f"Running {load.streams:,} streams, and losing {loss}")
            figures, outcomes = measure(cluster, load, pace, loss, least)
            so_far += outcomes
            least = least if loss is Loss.NOTHING else (1, 0)
            if len(cluster.gateways) == layout.gateways:  # A lost one's last two seconds are missing.
                figures |= usage_check(so_far, cluster.usage())
            has_failed |= _show(figures | {"formed_s": formed_s}, as_json=as_json)
        raise typer.Exit(has_failed)


@scale.command()
def squeeze(
    rings: Annotated[int, Option(min=1, max=1000, help="Each has four hollow stages, and four spares.")] = 6,
    gateways: Annotated[int, Option(min=1, max=100)] = 6,
    gateway_cores: Annotated[int, Option(min=1, help="The hollow machines get the other cores.")] = 2,
    seconds: Annotated[int, Option(min=1, help="How long the squeeze lasts.")] = 20,
    state_dir: StateDir = None,
    node_port: FirstPort = None,
) -> None:
    """Starve the gateways of processor time for a while. Exits 1 unless all is well a minute afterwards."""
    from tools.scale.cluster import STAGES, HollowCluster, Layout
    from tools.scale.outcomes import RECOVERY_S
    from tools.scale.squeeze import run_squeeze, split_cores

    cores, layout = (
        split_cores(gateway_cores),
        Layout.of(rings, gateways)._replace(workers=2 * STAGES * rings),
    )
    with ExitStack() as stack:
        cluster = HollowCluster(_new_folder(state_dir, stack), layout, stack)
        figures = run_squeeze(cluster, cores, node_port, seconds, partial(_tell, time.monotonic()))
        raise typer.Exit(_show(figures, as_json=True) or figures["whole_after_s"] > RECOVERY_S)


@scale.command()
def churn(
    gateways: Annotated[int, Option(min=3, max=100)] = 7,
    share: Annotated[
        float, Option(min=0.05, max=1, help="Of a processor, for an agent and its accounts.")
    ] = 0.3,
    requests: Annotated[int, Option(min=100, help="In all the usage logs together.")] = 143_000,
    seconds: Annotated[int, Option(min=10, help="For which the agents are held back and watched.")] = 120,
    state_dir: StateDir = None,
    node_port: FirstPort = None,
) -> None:
    """Have busy gateways copy and add up usage. Exits 1 if etcd fails, a total is wrong or a log is long."""
    from tools.scale.churn import Churn
    from tools.scale.cluster import HollowCluster, Layout

    with ExitStack() as stack:
        cluster = HollowCluster(_new_folder(state_dir, stack), Layout.of(2, gateways), stack)
        figures = Churn(cluster, partial(_tell, time.monotonic())).run(node_port, share, requests, seconds)
        typer.echo(json.dumps(figures._asdict()))
        raise typer.Exit(not figures.has_passed)


@scale.command()
@with_groups
def machines(
    token: Annotated[
        str, Argument(envvar="RELAY_TOKEN", help="From `relay token`, of a cluster of the toy.")
    ],
    pace: Pace,
    state_dir: Annotated[Path, Option(help="Each machine has a folder in it.")],
    count: Annotated[int, Option(min=1, max=500, help="A core carries about 100.")] = 48,
    sites: Annotated[str, Option(help="The machines take these in turn.")] = ",".join(SITES[:4]),
    advertise: Annotated[str, Option(help="The address that others reach this host by.")] = "127.0.0.1",
    node_port: FirstPort = None,
) -> None:
    """Join hollow machines to a cluster, in this one process, until it is killed."""
    import uvloop

    from relay.cluster.joining.token import parse_token
    from tools.scale.machines import run_machines

    ports = Ports()  # They are held until this process ends.
    node_port = node_port or ports.reserve(PORT_BLOCKS) + 1
    named = [check_site(site) for site in listed(sites)] or [None]
    nodes = [
        NodeOptions(
            site=named[n % len(named)],
            advertise=advertise,
            node_port=node_port + n,
            state_dir=state_dir / str(n),
        )
        for n in range(count)
    ]
    uvloop.run(run_machines(parse_token(token), nodes, pace, state_dir))


@scale.command()
@with_groups
def clients(
    urls: Annotated[list[str], Argument(help="Of fronts, as http://HOST:PORT.")],
    traffic: Traffic,
    pace: Pace,
    api_keys: Annotated[Path, Option(help="KEY TENANT on each line. The first tenant is the largest.")],
    out: Annotated[Path, Option(help="For each request's outcome.")],
    start: Start = None,
    start_file: Annotated[Path | None, Option(help="Make --out, and then wait for --start in this.")] = None,
) -> None:
    """Keep streams in flight, in this one process, which can read about 4,000."""
    import uvloop

    from relay.coordinator.keys.keys_file import read_keys
    from tools.scale.clients import Clients
    from tools.scale.outcomes import summary, write_outcomes

    if not all(re.fullmatch(r"http://[^/]+:\d+", url) for url in urls):
        raise UserError("give each front as http://HOST:PORT")
    if not (tenants := read_keys(api_keys)):
        raise UserError(f"{api_keys} lists no key")
    if start_file:
        out.touch()
        wait_until(start_file.exists, math.inf)
        start = float(start_file.read_text())
    tell = partial(typer.echo, err=True)
    outcomes = uvloop.run(Clients(urls, tenants, traffic, pace).run(start or time.time(), tell))
    write_outcomes(out, outcomes)
    raise typer.Exit(_show(summary(outcomes), as_json=True))


@scale.command()
@with_groups
def limits(
    cluster: Cluster,
    api_keys: Annotated[Path, Option(help="As given to `clients`.")],
    limits: Limited,
) -> None:
    """Give some tenants, by default one in ten, limits that are too high to be reached."""
    from tools.scale.run import set_limits

    set_limits(cluster, api_keys, Limited(limit_every=10) if limits == Limited() else limits)


@scale.command()
def starve(
    pid: Annotated[int, Argument(min=2, help="Of this machine's `relay serve` or `relay join`.")],
    seconds: Annotated[int, Option(min=1)] = 60,
    start: Start = None,
) -> None:
    """Hold a gateway's processes to a thirtieth of a processor each, for a while."""
    import psutil

    from tools.scale.run import sleep_until
    from tools.scale.starving import STARVED_SHARE, held_to, with_descendants

    if not (psutil.pid_exists(pid) and {"serve", "join"} & {*psutil.Process(pid).cmdline()}):
        raise UserError(f"process {pid} is no `relay serve` or `relay join`")
    sleep_until(start or 0)
    with held_to(STARVED_SHARE, with_descendants([pid])):
        time.sleep(seconds)


@scale.command()
def report(
    files: Annotated[list[Path], Argument(exists=True, dir_okay=False)],
    real_rings: Annotated[
        bool, Option("--real-rings", help="Some rings were real, so the reference's tokens are right too.")
    ] = False,
    usage: Annotated[
        Path | None, Option(exists=True, help="From `relay usage --json`, after these requests.")
    ] = None,
    usage_before: Annotated[Path | None, Option(exists=True, help="Likewise, if others came first.")] = None,
    lost_at: Annotated[int | None, Option(help="When there was a fault, in seconds since the epoch.")] = None,
    lost_url: Annotated[
        list[str] | None, Option(help="A front that it concerned. The rest are compared.")
    ] = None,
    as_json: Json = False,
) -> None:
    """Add up the outcomes that `clients` wrote."""
    import msgspec

    from relay.accounts.totals import Usage
    from tools.scale.outcomes import AFTER_LOSS_S, bystanders, read_outcomes, summary, usage_check

    outcomes, figures = read_outcomes(files), dict[str, object]()
    if usage:
        read = msgspec.json.Decoder(list[Usage]).decode
        figures |= usage_check(outcomes, *(read(path.read_bytes()) for path in (usage, usage_before) if path))
    if lost_at:
        others = [each for each in outcomes if not {*each.urls} & {*(lost_url or ())}]
        figures["others"] = bystanders(others, lost_at, AFTER_LOSS_S)
    if real_rings:
        from tools.scale.real_rings import judge_again

        judge_again(outcomes)
        figures["on_real_rings"] = summary([each for each in outcomes if each.evidence])
    raise typer.Exit(_show({**summary(outcomes), **figures}, as_json=as_json))


@contextmanager
def _folder_whose_logs_outlast_a_failure() -> Iterator[Path]:
    with temporary_folder("-relay-scale") as folder:
        try:
            yield folder
        except Exception as error:
            if not isinstance(error, typer.Exit) or error.exit_code:
                kept = Path(tempfile.mkdtemp("-relay-scale-logs"))
                for log in folder.rglob("*.log"):
                    shutil.move(log, kept / "-".join(log.relative_to(folder).parts))
                typer.echo(f"The nodes' logs are in {kept}", err=True)
            raise


def _new_folder(state_dir: Path | None, stack: ExitStack) -> Path:
    if state_dir and state_dir.exists():
        raise UserError(f"{state_dir} exists; give --state-dir a new folder")
    folder = state_dir or stack.enter_context(_folder_whose_logs_outlast_a_failure())
    folder.mkdir(parents=True, exist_ok=True)
    return folder.absolute()


def _tell(began_s: float, update: str) -> None:
    typer.echo(f"{time.monotonic() - began_s:6.1f} s  {update}", err=True)


def _show(figures: Mapping[str, object], *, as_json: bool) -> bool:
    """Returns whether any stream was wrong or cut, or any bill was wrong."""
    typer.echo(json.dumps(figures, indent=None if as_json else 2))
    return bool(figures["wrong"] or figures["cut"] or figures.get("wrong_bills"))
