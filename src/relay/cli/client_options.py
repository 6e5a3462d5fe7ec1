"""The options of every command that talks to a running gateway."""

from typing import Annotated

from typer import Option

DEFAULT_URL = "http://127.0.0.1:8000"


def _first(urls: str) -> str:
    """`RELAY_URL` may list several gateways, for the commands that can go on at another."""
    return urls.partition(",")[0].rstrip("/")


Url = Annotated[str, Option(envvar="RELAY_URL", callback=_first, help="Any gateway of the cluster.")]
Urls = Annotated[str, Option("--url", envvar="RELAY_URL", help="Gateways' URLs, separated by commas.")]
ApiKey = Annotated[str | None, Option(envvar="RELAY_API_KEY", help="If the gateway asks for one.")]
