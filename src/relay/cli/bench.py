"""`relay bench`: speed with speculation off and on, every output checked."""

import sys
import time
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Exit, Option

from relay.cli.common import load_options
from relay.cli.common.client_options import tidied
from relay.cli.common.groups import with_groups
from relay.errors import UserError
from relay.testbed.cluster.options import ClusterOptions, Options

PIPE_COLUMNS = 160  # A pipe has no edge to wrap at.


@with_groups
def bench(
    cluster: ClusterOptions,
    workload: Annotated[
        list[str] | None, Option(help=f"{load_options.WORKLOAD_HELP} May be repeated.")
    ] = None,
    streams: load_options.Streams = None,
    concurrency: Annotated[
        int | None, Option(min=1, help="Keep this many in flight, instead of sending each at its time.")
    ] = None,
    max_tokens: load_options.MaxTokens = None,
    seed: Annotated[int, Option(help="The seed of a generated workload.")] = 0,
    url: load_options.Urls = None,
    api_key: load_options.ApiKey = None,
    api_keys: load_options.ApiKeys = None,
    profile: Annotated[list[str] | None, Option(help="A name or a file. May be repeated.")] = None,
    speculation: Annotated[
        list[str] | None, Option(help="A mode to compare. May be repeated.", show_default="off, adaptive")
    ] = None,
    repeats: Annotated[int, Option(min=1, help="Runs of each arm, alternately.")] = 1,
    parallel: Annotated[int, Option(min=1, help="Clusters side by side. Each ring needs six cores.")] = 1,
    # Shows congestion and slow start, which the emulator leaves out: on a quiet machine, runs were 7% slower.
    # Off because it needs root. Turn it on to measure loss or congestion. See journal/link-emulator.md.
    packets: Annotated[
        bool, Option("--packets", help="Join the cities by real 1,500-byte packets. Needs root and iproute2.")
    ] = False,
    reference: load_options.Reference = None,
    out: load_options.Out = None,
) -> None:
    """Replay a workload on fresh clusters, or at a URL. Exits 1 unless every output is complete and exact."""
    from rich.console import Console
    from rich.progress import Progress

    from relay.agent.host.preflight import on_this_machine
    from relay.system.terminal import Terminal
    from relay.testbed.bench.report import prepare, report, save
    from relay.testbed.bench.trials import Bench, schedule
    from relay.testbed.traffic.gateways import Gateways
    from relay.testbed.traffic.load import Load
    from relay.testbed.traffic.oracle import prepared_oracle
    from relay.testbed.traffic.synthetic import find_workload

    loads = {
        Path(name).name.partition(".")[0]: Load(find_workload(name, seed, streams, max_tokens), concurrency)
        for name in workload or ["steady"]
    }
    target: Options | Gateways
    if url:
        if profile or speculation or parallel > 1 or packets:
            raise UserError(
                "--profile, --speculation, --parallel and --packets start clusters; leave out --url"
            )
        target, profile, speculation = (
            Gateways.at(list(map(tidied, url)), api_key, api_keys),
            ["url"],
            ["served"],
        )
    else:
        target = Options.of(cluster)
        profile, speculation = profile or [target.profile], speculation or ["off", target.speculation]
    requests = [request for load in loads.values() for request in load.requests]
    oracle = prepared_oracle(
        on_this_machine(cluster.model, Terminal())[0],
        requests,
        reference,
        cluster.override_generation_config,
        cluster.quantize,
        cluster.kv_cache_dtype,
    )
    for name, load in loads.items():
        loads[name] = replace(load, requests=list(map(oracle.until_its_end, load.requests)))
        if (forced := oracle.forced_share(loads[name].requests)) is not None:
            print(f"{name}: the schemas force {forced:.1%} of their tokens")
    out = out or Path("results", time.strftime("bench-%Y%m%d-%H%M%S"))
    prepare(out)

    runs, trials = [], schedule(list(loads), profile, speculation, repeats)
    with Progress(console=Console(stderr=True), transient=True) as progress:
        finished = Bench(target, loads, oracle, out, progress, packets).run_all(trials, parallel)
        for run in progress.track(finished, len(trials), description="runs"):
            runs.append(run)
            save(runs, out)
    report(runs, out, Console(width=None if sys.stdout.isatty() else PIPE_COLUMNS))
    if any(run.exact < run.requests for run in runs):
        raise Exit(1)
