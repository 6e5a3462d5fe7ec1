"""A file that is lost or changed costs nothing that is still whole."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest

from relay.agent.host.state_folder import StateFolder
from relay.agent.join import enrolment
from relay.control.fingerprint import worker_fingerprint
from relay.errors import UserError
from relay.grammar.lark.grammars import Vocabulary
from relay.model.checkpoint import TOY, open_checkpoint
from relay.transport.tls import CredentialsError
from tests.agent.machines import power_off, relay
from tools.machines import Machines


def test_grammars_use_the_tokenizer_that_is_in_the_fingerprint(tmp_path: Path) -> None:
    checkpoint = open_checkpoint(model := shutil.copytree(TOY, tmp_path / "toy"))
    worker_fingerprint(checkpoint)

    (model / "tokenizer.json").write_text("{}")

    assert Vocabulary.of(checkpoint) == Vocabulary.of(open_checkpoint(TOY))


def test_a_lost_certificate_does_not_cost_the_authoritys_key(tmp_path: Path) -> None:
    name = enrolment.found_cluster(folder := StateFolder(tmp_path), "here").name
    key = (folder.node_authority / "ca-key.pem").read_bytes()
    (folder.node_authority / "ca.pem").unlink()

    with pytest.raises(CredentialsError, match="put both back"):
        enrolment.renew_as_gateway(folder, name, "here")
    enrolment.found_cluster(folder, "here")

    assert (folder.node_authority / "ca-key.pem").read_bytes() == key


@pytest.mark.long
def test_a_machine_does_without_the_records_that_it_can_make_again(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy")
        machines.wait_until(first.is_serving)
        power_off(machines, first)
        for file in (
            first.folder.serve_command,
            first.folder.node_config.path,
            *first.folder.specs.iterdir(),
            *first.folder.path.glob("port-from-*"),
        ):
            file.write_text("")

        machines.reboot(first)

        machines.wait_until(lambda: first.process.poll() is not None or first.is_serving())
        assert first.process.poll() is None


@pytest.mark.long
def test_a_gateways_copy_of_the_model_is_not_taken_for_the_operators(tmp_path: Path) -> None:
    with closing(Machines(tmp_path)) as machines:
        token = machines.serve("toy", "--no-worker").token("--gateway")
        second = machines.join("second", token, "--gateway", "--no-worker")
        machines.wait_until(second.folder.replicas)
        power_off(machines, second)
        [weights] = second.folder.files.glob("*/model/toy/model.safetensors")

        again = machines.join("second", token, "--gateway", "--no-worker", f"--model={weights.parent}")

        machines.wait_until(lambda: again.process.poll() is not None or weights.is_symlink())
        assert not weights.is_symlink()
        with pytest.raises(UserError, match="copy the model out"):
            relay("distill", "--minutes=0.01", "--cores=1", f"--model={weights.parent}")
