"""A worker keeps within its `--memory-gb`, whatever grammars it is sent."""

from relay.backend.grammar_helper import MAX_MEMORY_BYTES
from relay.backend.grammar_pool import HELPERS
from relay.control.planner.footprint import footprint_of
from relay.model.checkpoint import open_checkpoint
from tests.known_issues.marks import known_issue


@known_issue("H4: the memory of grammars' helpers is not counted")
def test_a_stage_sets_aside_all_that_its_grammars_may_take():
    assert footprint_of(open_checkpoint(), stages=2).fixed_bytes(range(1)) >= HELPERS * MAX_MEMORY_BYTES
