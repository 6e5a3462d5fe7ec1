"""Do the dashboard's queries find data in a real Prometheus, and do the alerts fire when a stage is lost?

python -m experiments.operators.dashboard     # needs `prometheus` on the path, and takes four minutes
"""

import json
import shutil
import time
from contextlib import closing
from pathlib import Path

import httpx

from relay.system.processes import LOOPBACK, Ports, ProcessGroup, temporary_folder, wait_until
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from relay.testbed.fault_commands import FaultClient

DEPLOY = Path(__file__).parents[2] / "deploy"
LOAD_S = 30
EXPECTED = {"RelayNoRing", "RelayRingDown", "RelayStreamsFail"}


def main() -> None:
    with (
        local_cluster(Options(profile="lan", stages=2, spares=0, stall_s=10)) as cluster,
        temporary_folder("-prometheus") as folder,
        closing(Ports()) as ports,
        closing(ProcessGroup()) as group,
    ):
        address, config = f"{LOOPBACK}:{ports.reserve()}", folder / "prometheus.yaml"
        gateway = cluster.url.removeprefix("http://")
        config.write_text((DEPLOY / "prometheus.yaml").read_text().replace("127.0.0.1:8000", gateway))
        shutil.copy(DEPLOY / "alerts.yaml", folder)
        flags = [
            f"--config.file={config}",
            f"--storage.tsdb.path={folder}",
            f"--web.listen-address={address}",
        ]
        group.spawn(["prometheus", *flags], folder / "log")

        def query(expression: str) -> list[dict]:
            asked = {"query": expression.replace("$__rate_interval", "1m")}
            return httpx.get(f"http://{address}/api/v1/query", params=asked).json()["data"]["result"]

        def firing() -> set[str]:
            return {each["metric"]["alertname"] for each in query('ALERTS{alertstate="firing"}')}

        completions, ask = f"{cluster.url}/v1/completions", {"prompt": "import os\n" * 20, "ignore_eos": True}
        stop_s = time.monotonic() + LOAD_S
        while time.monotonic() < stop_s:
            httpx.post(completions, json=ask | {"max_tokens": 100}, timeout=60).raise_for_status()
        for panel in json.loads((DEPLOY / "dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                values = [f"{float(each['value'][1]):.3g}" for each in query(target["expr"])]
                print(f"{panel['title']}, {target['legendFormat']}:", *values)
                assert values and "nan" not in values
        assert not query("ALERTS")

        with httpx.stream(
            "POST", completions, json=ask | {"max_tokens": 8000, "stream": True}, timeout=60
        ) as reply:
            FaultClient(cluster.url).stop("melbourne-1")
            reply.read()
        wait_until(lambda: time.sleep(1) or firing() >= EXPECTED, 200)
        print("With a stage gone and no spare, these fire:", *sorted(firing()))
        assert firing() >= EXPECTED
        rules = httpx.get(f"http://{address}/api/v1/rules").json()["data"]["groups"]
        assert {rule["health"] for each in rules for rule in each["rules"]} == {"ok"}


if __name__ == "__main__":
    main()
