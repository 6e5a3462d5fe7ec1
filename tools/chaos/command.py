"""`python -m tools chaos`: faults under load, and the check of what clients got against each promise."""

import time
from pathlib import Path
from typing import Annotated

from typer import Exit, Option, echo

from relay.cli.common import load_options
from relay.cli.common.groups import with_groups
from relay.errors import UserError
from relay.testbed.cluster.options import ClusterOptions, Options

DRILL_HELP = (
    "NAME or NAME:STAGE, instead of random faults. May be repeated. kill, pause, hang, cut, cut-link, "
    "one-way, mute, blip, reset, drain, second-fault, kill-twice, etcd-leader, etcd-quorum, no-spare, "
    "planner or drain-gateway."
)
HANG_UP_SHARE = 0.05  # Of the clients, who leave on purpose.
BOUNDED_STREAMS = 300
EXIT_BROKEN, EXIT_LATE = 1, 3  # 2 is for a mistake on the command line.


@with_groups
def chaos(
    cluster: ClusterOptions,
    workload: Annotated[str, Option(help=load_options.WORKLOAD_HELP)] = "steady",
    streams: load_options.Streams = None,
    max_tokens: load_options.MaxTokens = None,
    minutes: Annotated[float, Option(min=0, help="For how long to keep that many in flight.")] = 3,
    gap_s: Annotated[float, Option(min=0.1, help="The usual time between random faults.")] = 15,
    seed: Annotated[int, Option(help="The seed of the faults, and of a generated workload.")] = 0,
    drill: Annotated[list[str] | None, Option(help=DRILL_HELP)] = None,
    url: load_options.Urls = None,
    api_key: load_options.ApiKey = None,
    api_keys: load_options.ApiKeys = None,
    check: Annotated[
        Path | None, Option(exists=True, dir_okay=False, help="Run nothing: check this record.")
    ] = None,
    killed: Annotated[
        list[str] | None, Option(help="With --url or --check: a gateway's URL whose connections may break.")
    ] = None,
    gateways: Annotated[int, Option(min=1, help="With two, clients have another to resume on.")] = 2,
    reference: load_options.Reference = None,
    out: load_options.Out = None,
) -> None:
    """Break a fresh cluster under load; with --url, only load one. Exits 1 on a breach, 3 if only late."""
    from dataclasses import replace

    from relay.testbed.profile import load_profile
    from relay.testbed.traffic.gateways import Gateways, base_url
    from relay.testbed.traffic.load import Load
    from relay.testbed.traffic.oracle import prepared_oracle
    from relay.testbed.traffic.promises import Judge
    from relay.testbed.traffic.record import read_records
    from relay.testbed.traffic.synthetic import find_workload
    from tools.chaos.drills import find_drill
    from tools.chaos.findings import examine
    from tools.chaos.runs import Chaos
    from tools.chaos.script import random_script

    if sum(map(bool, (drill, url, check))) > 1:
        raise UserError("give only one of --drill, --url and --check")
    stages = cluster.stages or len(load_profile(cluster.profile).sites)
    fresh = Options.of(replace(cluster, stages=stages, gateways=gateways))
    drills = {spec.replace(":", "-"): find_drill(spec, stages) for spec in drill or []}
    served = Gateways.at(url, api_key, api_keys) if url else None
    records = read_records(check) if check else []
    requests = [r.request for r in records] if check else find_workload(workload, seed, streams, max_tokens)
    oracle = prepared_oracle(
        cluster.model,
        requests,
        reference,
        cluster.override_generation_config,
        cluster.quantize,
        cluster.kv_cache_dtype,
    )
    dead = {base_url(gateway) for gateway in killed or []}
    judge = Judge(lambda exchange: exchange.url in dead)
    sustained = Load(
        requests, len(requests), 60 * minutes, resumes=True, hang_up_share=HANG_UP_SHARE, seed=seed
    )
    run = Chaos(sustained, oracle, out or Path("results", time.strftime("chaos-%Y%m%d-%H%M%S")), echo)

    if check:
        results = [examine(records, oracle.expected, judge)]
        echo("\n".join(results[0].lines()))
    elif served:
        results = [run.watch(served, judge)]
    elif drills:
        once = replace(run, load=Load(requests))
        if not _is_bounded(workload, len(requests), cluster):
            drills = {spec: each._replace(timed=False) for spec, each in drills.items()}
        results = [replace(once, out=run.out / spec).drill(fresh, drills[spec]) for spec in drills]
    else:
        results = [run.script(fresh, random_script(seed, 60 * minutes, gap_s, stages, cluster.standby))]
    if any(findings.breaches for findings in results):
        raise Exit(EXIT_BROKEN)
    if any(findings.misses for findings in results):
        raise Exit(EXIT_LATE)


def _is_bounded(workload: str, streams: int, cluster: ClusterOptions) -> bool:
    """Recovery takes as long as its rows and trips do, so its times are promised for one load."""
    steady = Path(workload).name.partition(".")[0] == "steady"
    return steady and streams <= BOUNDED_STREAMS and cluster.profile == "harbourline" and not cluster.model
