"""The steps of "Back up and restore" in docs/deploy.md, on real machines."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from relay.agent.roster.witness import encrypted_parts
from relay.migrations.encrypted import decrypt_copy
from relay.model.checkpoint import TOY, open_checkpoint
from relay.transport.certificates import Authority
from tests.agent.changing import NO_WORKER, SIBLING, change, serves
from tests.agent.machines import is_whole, power_off
from tests.agent.machines import machines as machines
from tests.agent.operations import write_template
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


def test_a_restored_gateway_takes_files_that_have_since_been_edited_from_its_worker(
    machines: Machines, tmp_path: Path
) -> None:
    first = machines.serve("toy", *NO_WORKER)
    worker = machines.join("worker", first.token())
    machines.wait_until(first.is_serving)
    first.process.terminate()
    first.process.wait(WAIT_TIMEOUT_S)
    follow("Back up", first)
    machines.reboot(first)
    machines.wait_until(lambda: is_whole([first]))
    model, template = shutil.copytree(SIBLING, tmp_path / "new"), tmp_path / "t.jinja"
    template.write_text(open_checkpoint(SIBLING).chat_templates["default"])
    change(first, "replace", "toy", model, f"--chat-template={template}", "--yes")
    machines.wait_until(lambda: not first.folder.roster.catalog.needs_tending)
    chosen = first.folder.roster.catalog.current
    secret = Authority.load(first.folder.node_authority).secret
    machines.wait_until(
        lambda: decrypt_copy(encrypted_parts(worker.folder), secret).roster.catalog.live == chosen
    )
    write_template(template, "two")
    (model / "tokenizer.json").unlink()

    for machine in worker, first:
        power_off(machines, machine)
    follow("Restore", first)
    for machine in worker, first:
        machines.reboot(machine)

    machines.wait_until(lambda: first.folder.roster.catalog.current == chosen)
    machines.wait_until(
        lambda: (
            first.process.poll() is not None
            or ([each.id for each in first.folder.node_config().pools] == list(chosen) and first.is_serving())
        )
    )
    assert serves(first.url, SIBLING)
