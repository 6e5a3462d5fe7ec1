"""Whether etcd's own access control could confine a worker. It could not, so workers have no way in.

    .venv/bin/python experiments/etcd_roles.py

It gives a worker a user, and a role that writes one key, and then tries what a stolen worker would.
"""

import tempfile
from base64 import b64encode
from pathlib import Path
from typing import Any

import httpx

from experiments.own_etcd import running_etcd
from tools.certificates import issue


def text(word: str) -> str:
    return b64encode(word.encode()).decode()


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        credentials = issue(Path(folder, "tls"), "node")
        with running_etcd(Path(folder), credentials) as etcd:
            url, context = f"{etcd.endpoints[0]}/v3/", credentials.client_context()
            with httpx.Client(base_url=url, verify=context, trust_env=False) as http:
                try_everything(http)


def try_everything(http: httpx.Client) -> None:
    def call(path: str, token: str | None = None, **body: object) -> Any:
        return http.post(path, json=body, headers={"Authorization": token} if token else {}).json()

    def show(what: str, reply: Any) -> None:
        print(f"{what:<62}{'refused: ' + reply['message'] if 'message' in reply else 'ALLOWED'}")

    for user in ("root", "worker"):
        call("auth/user/add", name=user, password=user)
        call("auth/role/add", name=user)
        call("auth/user/grant", user=user, role=user)
    call("auth/role/grant", name="worker", perm={"permType": "READWRITE", "key": text("members/worker")})
    call("auth/enable")
    root, worker = (
        call("auth/authenticate", name=user, password=user)["token"] for user in ("root", "worker")
    )
    lease = call("lease/grant", root, TTL=60)["ID"]
    call("kv/put", root, key=text("members/other"), value=text("alive"), lease=lease)

    own = {"key": text("members/worker"), "value": text('{"role": "gateway"}')}
    show("write its own key, with its certificate alone", call("kv/put", **own))
    show("write a plan", call("kv/put", worker, key=text("plans/0"), value=text("mine")))
    show("revoke another node's lease", call("lease/revoke", worker, ID=lease))
    show("keep a dead node's lease alive", call("lease/keepalive", worker, ID=lease))
    show("write its own key, saying that it is a gateway", call("kv/put", worker, **own))
    show("take a lease of a year", call("lease/grant", worker, TTL=365 * 86400))
    show("compact the history that others' watches need", call("kv/compaction", worker, revision=2))
    call("maintenance/alarm", worker, action="ACTIVATE", alarm="NOSPACE", memberID=1)
    show("after it raises the no-space alarm, a write by root", call("kv/put", root, key=text("plans/0")))


if __name__ == "__main__":
    main()
