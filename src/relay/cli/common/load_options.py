"""The options that `relay bench` and `python -m tools chaos` have in common."""

from pathlib import Path
from typing import Annotated

from typer import Option

from relay.cli.common.client_options import checked_key

WORKLOAD_HELP = "A .jsonl or .jsonl.gz file; or steady, fresh, repetitive, storm, starve, burst or long."

Streams = Annotated[
    int | None, Option(min=1, help="Take the first N requests. Past the end come copies with other seeds.")
]
MaxTokens = Annotated[int | None, Option(min=1, help="Ask for no more than this in any request.")]
Urls = Annotated[
    list[str] | None, Option("--url", help="Use this gateway instead of starting a cluster. May be repeated.")
]
ApiKey = Annotated[
    str | None, Option(envvar="RELAY_API_KEY", callback=checked_key, help="The API key for --url.")
]
ApiKeys = Annotated[
    Path | None, Option(help="For --url: a gateway's file of keys. Each tenant's requests carry its own.")
]
Reference = Annotated[
    Path | None,
    Option(exists=True, dir_okay=False, help="From `relay reference`. What it lacks is computed and cached."),
]
Out = Annotated[
    Path | None,
    Option(file_okay=False, help="The folder for results.", show_default="a new folder in results/"),
]
