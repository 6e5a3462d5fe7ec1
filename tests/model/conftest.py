"""Checkpoints for the model's tests."""

from collections.abc import Iterator

import pytest

from relay.backend.layers import set_threads
from relay.backend.probe import warm
from relay.model.checkpoint import Checkpoint, open_checkpoint
from tools.random_model import write_random_checkpoint


@pytest.fixture(scope="session")
def toy() -> Checkpoint:
    warm()
    return open_checkpoint()


@pytest.fixture(scope="session")
def tiny(tmp_path_factory: pytest.TempPathFactory) -> Checkpoint:
    warm()
    return open_checkpoint(write_random_checkpoint(tmp_path_factory.mktemp("tiny")))


@pytest.fixture(autouse=True)
def one_thread_afterwards() -> Iterator[None]:
    yield
    set_threads(1)
