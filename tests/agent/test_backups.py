"""The steps of "Back up and restore" in docs/deploy.md, on real machines."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from relay.model.checkpoint import TOY
from tests.agent.changing import NO_WORKER, SIBLING, change, serves
from tests.agent.machines import is_whole, power_off
from tests.agent.machines import machines as machines
from tools.machines import WAIT_TIMEOUT_S, Machine, Machines

pytestmark = pytest.mark.long

PAGE = Path(__file__).parents[2] / "docs" / "deploy.md"


def follow(step: str, machine: Machine) -> None:
    [command] = re.findall(rf"^(.*\S) +# {step}\.$", PAGE.read_text(), re.MULTILINE)
    places = f'STATE="{machine.folder.path}" BACKUP="{machine.folder.path}.tar"'
    subprocess.run(["sh", "-c", f"{places}; {command}"], check=True)


def settings_of(machine: Machine) -> dict[str, object]:
    return {
        each["name"]: each["value"] for each in json.loads(machine.operate("config", "list", "--json").stdout)
    }


@pytest.mark.parametrize("count", [1, 3])
def test_gateways_that_are_all_restored_serve_what_was_confirmed_after_the_backup(
    machines: Machines, tmp_path: Path, count: int
) -> None:
    old = shutil.copytree(TOY, tmp_path / "old" / "toy")
    first = machines.serve(str(old), "--max-queue-s=inf", *NO_WORKER)
    gateways = [
        first,
        *(machines.join(f"g{n}", first.token("--gateway"), "--gateway", *NO_WORKER) for n in range(1, count)),
    ]
    machines.join("worker", first.token())
    machines.wait_until(lambda: all(each.folder.identity for each in gateways) and is_whole(gateways))
    for gateway in gateways:
        gateway.process.terminate()
        gateway.process.wait(WAIT_TIMEOUT_S)
        follow("Back up", gateway)
        machines.reboot(gateway)
        machines.wait_until(lambda: is_whole(gateways))

    change(first, "replace", "toy", SIBLING, "--yes")
    done = first.operate("config", "set", "max-queue-s=10", "kv-disk-gb=5", "--yes")
    assert done.returncode == 0, done.stderr
    shutil.rmtree(old)
    for gateway in gateways:
        power_off(machines, gateway)
    for gateway in gateways:
        follow("Restore", gateway)
        machines.reboot(gateway)

    machines.wait_until(
        lambda: first.process.poll() is not None or all(each.is_serving() for each in gateways)
    )
    for gateway in gateways:
        assert serves(gateway.url, SIBLING)
    # The worker may have missed the last step of the last change, which is then taken again.
    chosen = {"max-queue-s": 10, "kv-disk-gb": 5}.items()
    machines.wait_until(lambda: all(settings_of(each).items() >= chosen for each in gateways))
