"""`relay chaos`: faults under load, and the check of what clients got against each promise."""

import time
from pathlib import Path
from typing import Annotated

from typer import Exit, Option, echo

from relay import options
from relay.cli import load_options
from relay.errors import UserError

DRILL_HELP = (
    "NAME or NAME:STAGE, instead of random faults. May be repeated. kill, pause, cut, cut-link, one-way, "
    "blip, reset, drain, second-fault, kill-twice, etcd-leader, etcd-quorum, no-spare, planner "
    "or drain-gateway."
)
HANG_UP_SHARE = 0.05  # Of the clients, who leave on purpose.
GATEWAYS = 2  # So that clients have another to resume on.
STAGES = 4
BOUNDED_STREAMS = 300
EXIT_BROKEN, EXIT_LATE = 1, 3  # 2 is for a mistake on the command line.


def chaos(
    workload: Annotated[str, Option(help=load_options.WORKLOAD_HELP)] = "steady",
    streams: load_options.Streams = None,
    max_tokens: load_options.MaxTokens = None,
    minutes: Annotated[float, Option(min=0, help="For how long to keep that many in flight.")] = 3,
    gap_s: Annotated[float, Option(min=0.1, help="The usual time between random faults.")] = 20,
    seed: Annotated[int, Option(help="Of the faults, and of a workload that is made here.")] = 0,
    drill: Annotated[list[str] | None, Option(help=DRILL_HELP)] = None,
    url: load_options.Urls = None,
    api_key: load_options.ApiKey = None,
    api_keys: load_options.ApiKeys = None,
    check: Annotated[
        Path | None, Option(exists=True, dir_okay=False, help="Run nothing: judge this record.")
    ] = None,
    killed: Annotated[
        list[str] | None, Option(help="With --url or --check: a gateway's URL whose connections may break.")
    ] = None,
    profile: options.Profile = "harbourline",
    speculation: options.Speculation = "adaptive",
    rings: options.Rings = 1,
    standby: options.Standby = False,
    model: options.Model = None,
    drafter: options.Drafter = None,
    reference: load_options.Reference = None,
    out: load_options.Out = None,
) -> None:
    """Break a fresh cluster under load; with --url, only load one. Exits 1 on a breach, 3 if only late."""
    from dataclasses import replace

    from relay.testbed.chaos.drills import find_drill
    from relay.testbed.chaos.findings import examine
    from relay.testbed.chaos.runs import Chaos
    from relay.testbed.chaos.script import random_script
    from relay.testbed.options import Options
    from relay.testbed.traffic.gateways import Gateways, base_url
    from relay.testbed.traffic.load import Load
    from relay.testbed.traffic.oracle import prepared_oracle
    from relay.testbed.traffic.promises import Judge
    from relay.testbed.traffic.record import read_records
    from relay.testbed.traffic.synthetic import find_workload

    if sum(map(bool, (drill, url, check))) > 1:
        raise UserError("give only one of --drill, --url and --check")
    drills = {spec.replace(":", "-"): find_drill(spec, STAGES) for spec in drill or []}
    gateways = Gateways.at(url, api_key, api_keys) if url else None
    records = read_records(check) if check else []
    requests = [r.request for r in records] if check else find_workload(workload, seed, streams, max_tokens)
    oracle = prepared_oracle(model, requests, reference)
    dead = {base_url(gateway) for gateway in killed or []}
    judge = Judge(lambda exchange: exchange.url in dead)
    cluster = Options(
        profile=profile,
        speculation=speculation,
        model=model,
        drafter=drafter,
        rings=rings,
        standby=standby,
        stages=STAGES,
        gateways=GATEWAYS,
    )
    sustained = Load(
        requests, len(requests), 60 * minutes, resumes=True, hang_up_share=HANG_UP_SHARE, seed=seed
    )
    run = Chaos(sustained, oracle, out or Path("results", time.strftime("chaos-%Y%m%d-%H%M%S")), echo)

    if check:
        results = [examine(records, oracle.expected, judge)]
        echo("\n".join(results[0].lines()))
    elif gateways:
        results = [run.watch(gateways, judge)]
    elif drills:
        once = replace(run, load=Load(requests))
        if not _is_bounded(workload, len(requests), profile, model):
            drills = {spec: each._replace(timed=False) for spec, each in drills.items()}
        results = [replace(once, out=run.out / spec).drill(cluster, drills[spec]) for spec in drills]
    else:
        results = [run.script(cluster, random_script(seed, 60 * minutes, gap_s, STAGES, standby))]
    if any(findings.breaches for findings in results):
        raise Exit(EXIT_BROKEN)
    if any(findings.misses for findings in results):
        raise Exit(EXIT_LATE)


def _is_bounded(workload: str, streams: int, profile: str, model: Path | None) -> bool:
    """Recovery takes as long as its rows and trips do, so its times are promised for one load."""
    steady = Path(workload).name.partition(".")[0] == "steady"
    return steady and streams <= BOUNDED_STREAMS and profile == "harbourline" and model is None
