"""Offline, a cache that was filled file by file is served though it lacks a file that decides tokens."""

from contextlib import suppress

from huggingface_hub import hf_hub_download

from relay.model.errors import CheckpointError
from relay.model.hub import HubId, open_from_hub
from tests.known_issues.marks import known_issue
from tests.model.conftest import hub as hub
from tests.model.hub_server import REPOSITORY, Hub, with_template


@known_issue("W321")
def test_a_model_is_served_with_its_own_template_or_not_at_all(hub: Hub) -> None:
    hub.publish(with_template("older") | {"chat_template.jinja": b"own"})
    for name in with_template(""):
        hf_hub_download(REPOSITORY, name)
    hub.is_down = True

    with suppress(CheckpointError):
        assert open_from_hub(HubId(REPOSITORY)).chat_templates == {"default": "own"}
