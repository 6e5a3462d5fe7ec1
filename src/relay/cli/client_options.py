"""The options of every command that talks to a running gateway."""

from typing import Annotated

from typer import Option

from relay.options import listed

DEFAULT_URL = "http://127.0.0.1:8000"


def tidied(urls: str) -> str:
    """As people write them: perhaps with no scheme, or with the `/v1` that OpenAI's clients want."""
    bare = (url.rstrip("/").removesuffix("/v1") for url in listed(urls))
    return ",".join(url if "://" in url else f"http://{url}" for url in bare)


def _first(urls: str) -> str:
    """`RELAY_URL` may list several gateways, for the commands that can go on at another."""
    return tidied(urls).partition(",")[0]


Url = Annotated[str, Option(envvar="RELAY_URL", callback=_first, help="Any gateway of the cluster.")]
Urls = Annotated[str, Option("--url", envvar="RELAY_URL", callback=tidied, help="With commas, if several.")]
ApiKey = Annotated[str | None, Option(envvar="RELAY_API_KEY", help="If the gateway asks for one.")]
