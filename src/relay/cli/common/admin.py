"""How a command reaches `/admin`: on a gateway's machine, or from anywhere with an admin key."""

import os
import ssl
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
from typer import Option

from relay.cli.common.client_options import tidied
from relay.errors import UserError

if TYPE_CHECKING:
    import httpx

TIMEOUT_S, CONNECT_TIMEOUT_S = 900.0, 5.0

Reply = TypeVar("Reply")


class RefusalError(UserError):
    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code


@dataclass(frozen=True, kw_only=True)
class Cluster:
    """A command takes this by `with_groups`. A flag comes before a variable, and a folder before a URL."""

    state_dir: Annotated[
        Path | None,
        Option(help="As given to this machine's `serve`, `join --gateway` or `up`. Or set RELAY_STATE_DIR."),
    ] = None
    url: Annotated[
        str | None, Option(help="Any gateway, with an admin key in RELAY_API_KEY. Or set RELAY_URL.")
    ] = None

    def call(self, method: str, path: str, reply: type[Reply], body: object = None) -> Reply:
        """Returns only once a change is confirmed. Otherwise it raises UserError, which says why."""
        content = None if body is None else msgspec.json.encode(body)
        response = self._send(method, f"/admin/{path}", content)
        try:
            if response.is_success:
                return msgspec.json.decode(response.content, type=reply)
            raise _refusal_in(response)
        except msgspec.DecodeError:
            raise UserError(f"{response.url} is not of this version of Relay; check --url") from None

    def _send(self, method: str, path: str, content: bytes | None) -> "httpx.Response":
        if self.state_dir and self.url:
            raise UserError("give --state-dir or --url, not both")
        state_dir = self.state_dir or (None if self.url else os.environ.get("RELAY_STATE_DIR"))
        if not state_dir and (urls := self.url or os.environ.get("RELAY_URL")):
            return _send(method, tidied(urls).split(","), path, content, _admin_header())
        from relay.agent.host.state_folder import gateways_folder

        folder = gateways_folder(Path(state_dir) if state_dir else None)
        control_servers = [f"https://{address}" for address in folder.control_servers(folder.roster)]
        return _send(method, control_servers, path, content, {}, folder.gateway.control_server_context())


def remove_machine(state_dir: Path | None, node: str, *, force: bool = False) -> list[str]:
    """Returns only once that is confirmed, with the usage that it gave up. Otherwise it raises UserError."""
    from relay.accounts.totals import Gap
    from relay.agent.host.state_folder import gateways_folder
    from relay.cluster.roster import Roster, machine_of

    folder, name = gateways_folder(state_dir), machine_of(node)
    if folder.identity and name == folder.identity.name:
        raise UserError(f"{name} is this machine; run this on another gateway's")
    others = folder.control_servers(folder.roster.merge(Roster(removed=frozenset({name}))))
    urls = [f"https://{address}" for address in others]
    body = msgspec.json.encode({"node": node, "force": force})
    response = _send("POST", urls, "/remove", body, {}, folder.gateway.control_server_context())
    if not response.is_success:
        raise _refusal_in(response)
    return list(map(str, msgspec.json.decode(response.content, type=list[Gap])))


def _admin_header() -> dict[str, str]:
    key = os.environ.get("RELAY_API_KEY", "").strip()
    if not (key and key.isascii() and key.isprintable()):
        raise UserError(
            "--url needs an admin key in RELAY_API_KEY; "
            "make one on a gateway's machine: relay keys create TENANT --admin"
        )
    return {"Authorization": f"Bearer {key}"}


def _send(
    method: str,
    urls: Sequence[str],
    path: str,
    content: bytes | None,
    headers: dict[str, str],
    identity: ssl.SSLContext | None = None,
) -> "httpx.Response":
    """To the first that can be reached. Once one may have the request, no other is given it."""
    import httpx

    from relay.transport.http_client import client_for

    failures, timeout = [], httpx.Timeout(TIMEOUT_S, connect=CONNECT_TIMEOUT_S)
    headers = headers | {"Content-Type": "application/json"}
    for url in urls:
        try:
            with httpx.Client(verify=identity, trust_env=False) if identity else client_for(url) as http:
                return http.request(method, url + path, content=content, headers=headers, timeout=timeout)
        except (
            httpx.ConnectError,
            httpx.ConnectTimeout,
            httpx.InvalidURL,
            httpx.UnsupportedProtocol,
        ) as error:
            failures.append(f"{url}: {str(error) or type(error).__name__}")
        except (httpx.HTTPError, OSError) as error:
            reason = str(error) or type(error).__name__
            raise UserError(f"{url} broke off ({reason}), so nothing is confirmed; try again") from None
    raise UserError(
        f"no gateway answers ({'; '.join(failures)}), so nothing has changed; start one, and try again"
    )


def _refusal_in(response: "httpx.Response") -> RefusalError:
    if response.status_code == 401:
        return RefusalError(
            "the gateway does not take the key in RELAY_API_KEY; it must be an admin key, and not revoked"
        )
    try:
        error = response.json()["error"]
        return RefusalError(str(error["message"]), error.get("code"))
    except (ValueError, LookupError, TypeError):
        return RefusalError(
            f"{response.url} answered {response.status_code}: {' '.join(response.text.split())[:200]}"
        )
