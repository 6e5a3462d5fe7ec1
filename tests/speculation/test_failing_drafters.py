"""A drafter that cannot be built costs its stage only the drafts."""

import pytest

from relay.errors import UserError
from relay.model.checkpoint import open_checkpoint
from relay.speculation.drafters.retrieval import RetrievalDrafter
from relay.worker.loading import load, newly_distilled
from tests.speculation.drafters import random_drafter
from tests.speculation.heads import write_pair

FIRST_LAYERS = range(1)


def without_its_output_matrix(path, error):
    """As on a joiner that cannot fetch it."""
    checkpoint = open_checkpoint(path)

    def supply(extents):
        if set(extents) & set(checkpoint.tensors["output.weight"].extents):
            raise error

    checkpoint.supply = supply
    return checkpoint


@pytest.mark.parametrize("error", [UserError("no room"), MemoryError()], ids=repr)
def test_a_first_stage_does_without_a_distilled_drafter_at_its_start_and_later(tmp_path, error):
    checkpoint = without_its_output_matrix(write_pair("sibling", tmp_path)[0], error)
    file = random_drafter(checkpoint, readout_tokens=50)

    assert newly_distilled(load(checkpoint, None, FIRST_LAYERS, 16), file) is None
    assert isinstance(load(checkpoint, file, FIRST_LAYERS, 16).drafter, RetrievalDrafter)


def test_a_first_stage_does_without_a_head(tmp_path):
    checkpoint = without_its_output_matrix(write_pair("mtp", tmp_path)[0], UserError("no room"))

    drafter = load(checkpoint, None, FIRST_LAYERS, 16).drafter

    assert isinstance(drafter, RetrievalDrafter) and "no room" in drafter.description
