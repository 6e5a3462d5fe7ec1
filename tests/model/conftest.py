"""Checkpoints for the model's tests."""

import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from huggingface_hub import constants, hf_api

from relay.backend.layers import set_threads
from relay.backend.probe import warm
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.model.checkpoint import Checkpoint, open_checkpoint
from tests.model.hub_server import UNREAD, Hub, with_template
from tests.model.processors import NEEDS, PROCESSORS
from tools.random_model import write_random_checkpoint


@pytest.fixture(scope="session")
def toy() -> Checkpoint:
    warm()
    return open_checkpoint()


@pytest.fixture(scope="session")
def tiny(tmp_path_factory: pytest.TempPathFactory) -> Checkpoint:
    warm()
    return open_checkpoint(write_random_checkpoint(tmp_path_factory.mktemp("tiny")))


@pytest.fixture(params=PROCESSORS)
def processor(request: pytest.FixtureRequest) -> Processor:
    if request.param in NEEDS and not NATIVE.has(NEEDS[request.param]):
        pytest.skip(f"this processor lacks {NEEDS[request.param]}")
    return PROCESSORS[request.param]


@pytest.fixture(autouse=True)
def one_thread_afterwards() -> Iterator[None]:
    yield
    set_threads(1)


@pytest.fixture
def hub(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Hub]:
    with Hub() as server:
        settings = {
            "ENDPOINT": server.url,
            "HUGGINGFACE_CO_URL_TEMPLATE": server.url + "/{repo_id}/resolve/{revision}/{filename}",
            "HF_HUB_CACHE": str(tmp_path),
            "HF_HUB_OFFLINE": False,
            "HF_HUB_DISABLE_IMPLICIT_TOKEN": True,
            "HF_HUB_DISABLE_TELEMETRY": True,
            "HF_HUB_ETAG_TIMEOUT": 10,
        }
        for name, value in settings.items():
            monkeypatch.setattr(constants, name, value)
        monkeypatch.setattr(hf_api.api, "endpoint", server.url)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        server.publish(with_template("first") | UNREAD)
        yield server
        server.shutdown()
