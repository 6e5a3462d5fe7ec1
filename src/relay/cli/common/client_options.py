"""The options of every command that talks to a running gateway."""

from typing import Annotated
from urllib.parse import urlsplit

from typer import BadParameter, Option

from relay.options import listed
from relay.transport.bearer import bare_key

DEFAULT_URL = "http://127.0.0.1:8000"


def tidied(urls: str) -> str:
    """As people write them: perhaps with no scheme, or with the `/v1` that OpenAI's clients want."""
    bare = (url.rstrip("/").removesuffix("/v1") for url in listed(urls))
    return ",".join(_checked(url if "://" in url else f"http://{url}") for url in bare)


def _checked(url: str) -> str:
    try:
        _ = urlsplit(url).port
    except ValueError:
        raise BadParameter(f"{url} has a malformed port or address") from None
    return url


def _first(urls: str) -> str:
    """`RELAY_URL` may list several gateways, for the commands that can go on at another."""
    return tidied(urls).partition(",")[0]


def checked_key(key: str | None) -> str | None:
    try:
        return bare_key(key)
    except ValueError as error:
        raise BadParameter(str(error)) from None


Url = Annotated[str, Option(envvar="RELAY_URL", callback=_first, help="Any gateway of the cluster.")]
Urls = Annotated[str, Option("--url", envvar="RELAY_URL", callback=tidied, help="With commas, if several.")]
ApiKey = Annotated[
    str | None, Option(envvar="RELAY_API_KEY", callback=checked_key, help="If the gateway asks for one.")
]
