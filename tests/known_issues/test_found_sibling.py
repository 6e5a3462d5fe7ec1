"""A distilled drafter ranks above a sibling that Relay has found by itself."""

from pathlib import Path

from relay.model.checkpoint import open_checkpoint
from relay.options import ServingOptions
from relay.worker.loading import load, newly_distilled
from tests.known_issues.marks import known_issue
from tests.speculation.drafters import random_drafter
from tests.speculation.heads import write_pair


@known_issue("T355")
def test_a_stage_with_a_found_sibling_takes_up_a_distilled_drafter(tmp_path: Path) -> None:
    model, sibling = write_pair("sibling", tmp_path)
    checkpoint = open_checkpoint(model)
    stage = load(checkpoint, None, range(1), 16, ServingOptions(draft_model=sibling, draft_choice="found"))

    assert newly_distilled(stage, random_drafter(checkpoint, readout_tokens=50))
