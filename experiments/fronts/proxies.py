"""Do the set-ups in deploy/ hide a rolling restart from stock clients that never retry?

    .venv/bin/python -m experiments.fronts.proxies

It needs `nginx` and `haproxy` on the path. Behind each in turn are two fronts, of a cluster with one gateway.
Each front gets SIGTERM and is started again, and then the gateway's coordinator is killed.
"""

import os
import signal
import time
from contextlib import closing
from functools import partial
from pathlib import Path

from relay.system.processes import LOOPBACK, Ports, ProcessGroup, temporary_folder
from relay.testbed.cluster.probes import is_healthy
from tests.gateway.stock_clients import harmed, stock_load
from tools.machines import Machines

DEPLOY = Path(__file__).parents[2] / "deploy"
CLIENTS, TOKENS, PAUSE_S = 24, 60, 3
TEMPORARY = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")


def command_for(file: str, folder: Path, port: int, urls: list[str]) -> list[str]:
    """The file as it is, but for its addresses."""
    text, path = (DEPLOY / file).read_text(), folder / file
    text = text.replace(":8080", "8080").replace("8080", f"{LOOPBACK}:{port}")
    for number, url in enumerate(urls, 1):
        text = text.replace(f"10.0.0.{number}:8000", url.removeprefix("http://"))
    if file == "haproxy.cfg":
        path.write_text(text)
        return ["haproxy", "-db", "-f", str(path)]
    places = "".join(f"{each}_temp_path {folder};" for each in TEMPORARY)
    path.write_text(f"daemon off; pid {folder}/pid; events {{}} http {{ access_log off; {places}\n{text} }}")
    return ["nginx", "-e", "stderr", "-c", str(path)]


def main() -> None:
    with (
        temporary_folder("-relay") as folder,
        closing(Machines(folder)) as machines,
        closing(Ports()) as ports,
    ):
        gateway = machines.serve("toy", "--layer-step-ms=1")
        token = gateway.token("--front")
        fronts = [machines.join(label, token, "--front", "--front-processes=2") for label in "ab"]
        for file in ("nginx.conf", "haproxy.cfg"):
            url = f"http://{LOOPBACK}:{(port := ports.reserve())}"
            with closing(ProcessGroup()) as proxy:
                machines.wait_until(lambda: all(front.is_serving() for front in fronts))
                proxy.spawn(
                    command_for(file, folder, port, [each.url for each in fronts]), folder / "proxy.log"
                )
                machines.wait_until(partial(is_healthy, url), 10)
                with stock_load(url, CLIENTS, TOKENS) as calls:
                    for front in fronts:
                        time.sleep(PAUSE_S)
                        front.process.terminate()
                        front.process.wait()
                        machines.reboot(front)
                        machines.wait_until(front.is_serving)
                    os.kill(gateway.nodes()[f"{gateway.name}-gateway"].pid, signal.SIGKILL)
                    time.sleep(3 * PAUSE_S)
            failed = harmed(calls, TOKENS)
            print(
                f"{file}: {len(calls)} requests, {len(failed)} failed or inexact",
                *{each.error for each in failed},
            )


if __name__ == "__main__":
    main()
