import socket
import time
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from experiments.scale import outcomes, usage
from experiments.scale.mix import Mix
from experiments.scale.report import describe_fault, describe_promises, describe_speed, timeline
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.testbed.traffic.record import read_records, write_records

QUIET_S = 6.5  # A live gateway sends something every 5 s.
SHUN_S = 600
QUICKEST_REQUEST_S = 20  # On average. The report says if requests ran out, and were sent again.

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)


@app.command()
def watch(state_dir: Annotated[Path, Option()], out: Annotated[Path, Option()]) -> None:
    """Write down what this machine uses, until stopped."""
    usage.watch(state_dir, out / f"{socket.gethostname()}{usage.SUFFIX}")


@app.command()
def load(
    urls: list[str],
    records: Annotated[Path, Option()],
    start: Annotated[float, Option(help="Seconds since the epoch, the same for every client.")] = 0,
    client: Annotated[int, Option(help="A number of its own.")] = 0,
    streams: int = 300,
    seconds: int = 270,
    seed: int = 0,
) -> None:
    """Keep this many streams in flight, spread over the gateways, and resume any that breaks."""
    mix = Mix(client, seed)
    requests = [mix.request(number) for number in range(streams * (2 + seconds // QUICKEST_REQUEST_S))]
    time.sleep(max(start - time.time(), 0))
    sustained = Load(requests, streams, seconds, resumes=True, quiet_s=QUIET_S, shun_s=SHUN_S, seed=client)
    with start_traffic(Gateways.at(urls, api_key=None), sustained) as traffic:
        write_records(records, traffic.records())


@app.command()
def judge(
    records: Path,
    out: Annotated[Path, Option()],
    lost: Annotated[list[str] | None, Option(help="The URL of a gateway that a fault took.")] = None,
) -> None:
    """Compare every token with the reference, on all of this machine's cores."""
    outcomes.write_outcomes(out, records.stem, outcomes.judge(read_records(records), lost or ()))


@app.command()
def report(
    folder: Path,
    start: Annotated[float, Option(help="As given to `load`. Other times count from it.")],
    steady: Annotated[str, Option(help="FROM:TO. The requests sent then are timed.")] = "45:75",
    fault: Annotated[list[str] | None, Option(help="NAME=SECONDS, when it was ordered.")] = None,
) -> None:
    """Print the figures of all the outcomes and usage under this folder. Exits 1 if a promise was broken."""
    judged = outcomes.read_outcomes(folder)
    from_s, to_s = (start + float(each) for each in steady.split(":"))
    sections = {
        "promises": describe_promises(judged),
        "speed": describe_speed(judged, from_s, to_s),
        "cores, memory and traffic: median, most": usage.describe_usage(folder, from_s, to_s),
        "tokens/s, every 5 s": [timeline(judged, start)],
    }
    for name, _, at_s in (each.partition("=") for each in fault or ()):
        sections[f"lost: {name}"] = describe_fault(judged, start + float(at_s))
    for title, lines in sections.items():
        print(title, *lines, sep="\n  ")
    raise typer.Exit(any(each.breaches or each.exchanges[-1][1] != "complete" for each in judged))


if __name__ == "__main__":
    app()
