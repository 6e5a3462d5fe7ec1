"""Whether one checkpoint can draft for another, as `--draft-model` asks."""

from pathlib import Path

from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint

# Members of one family may name a few special tokens differently. That costs only the drafts of those.
MIN_SHARED_VOCABULARY = 0.99


def open_draft_model(path: Path, served: Checkpoint) -> Checkpoint:
    """Raises CheckpointError unless the two number their tokens alike."""
    draft = open_checkpoint(path)
    ours, theirs = served.tokenizer().get_vocab(), draft.tokenizer().get_vocab()
    shared = len(ours.items() & theirs.items()) / len(ours)
    if shared < MIN_SHARED_VOCABULARY:
        raise CheckpointError(
            f"{draft.name} cannot draft for {served.name}: they share only {shared:.0%} of their tokens. "
            "Give --draft-model a small model of the same family"
        )
    return draft
