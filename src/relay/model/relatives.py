"""Finds a model's head or small sibling: beside it on disk, or among its publisher's on the Hub."""

import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from relay.model.checkpoint import Checkpoint, CheckpointError
from relay.model.draft_model import DraftModel, open_draft_model

MAX_SIBLING_SHARE = 0.25  # Of the model's weights. A larger one costs a whole stage.
_FAMILY = re.compile(r"[a-z]+")
_SIZE = re.compile(r"(?<![a-z\d.])\d+(?:\.\d+)?[bm](?![a-z])")
_HEAD = re.compile(r"eagle3|(?<![a-z])mtp(?![a-z])")


class Published(NamedTuple):
    models: str  # A pattern for the names of those that it drafts for, in lower case.
    repository: str
    revision: str | None = None  # Only one that has been measured is pinned, and so fetched unasked.


PUBLISHED = (
    Published(
        r"smollm2-1\.7b", "HuggingFaceTB/SmolLM2-135M-Instruct", "12fd25f77366fa6b3b4b768ec3050bf629380bac"
    ),
    Published(r"llama-3(\.\d)?-(8|70)b", "meta-llama/Llama-3.2-1B-Instruct"),
    Published(r"qwen2\.5-coder-(3|7|14|32)b", "Qwen/Qwen2.5-Coder-0.5B-Instruct"),
    Published(r"qwen2\.5-(3|7|14|32|72)b", "Qwen/Qwen2.5-0.5B-Instruct"),
    Published(r"qwen3-(4|8|14|32|235)b", "Qwen/Qwen3-0.6B"),
    Published(r"gemma-3-(4|12|27)b", "google/gemma-3-270m-it"),
)


def published_sibling(name: str) -> Published | None:
    return next((each for each in PUBLISHED if re.search(each.models, name.lower())), None)


def relative_beside(served: Checkpoint) -> Path | None:
    """A head before a sibling, and then the smallest, since a pass's cost matters more than its hits."""
    found = sorted(_named_like(served), key=lambda each: (not each.taps, _size_bytes(each.checkpoint)))
    for draft in found:
        with suppress(CheckpointError):
            open_draft_model(draft.checkpoint.path, served)  # This compares their tokens, which is slow.
            return draft.checkpoint.path
    return None


def _named_like(served: Checkpoint) -> Iterator[DraftModel]:
    """Only its owner's files, since joiners are sent them, and others may be able to write the folder."""
    family, size = _kin(served.name)
    with suppress(OSError):
        for path in sorted(served.path.parent.iterdir()):
            if path == served.path or _kin(path.name)[0] != family or not (size and _kin(path.name)[1]):
                continue
            with suppress(CheckpointError, OSError):
                if path.stat().st_uid != served.path.stat().st_uid:
                    continue
                draft = open_draft_model(path, served, checks_tokens=False)
                assert draft
                if _kin(path.name)[1] == size if draft.taps else _is_small(draft.checkpoint, served):
                    yield draft


def _kin(name: str) -> tuple[str | None, str | None]:
    """Its family and its size: `llama` and `8b` for EAGLE3-LLaMA3.1-Instruct-8B."""
    words = _HEAD.sub("", name.lower()).removeprefix("meta-")
    family, size = _FAMILY.search(words), _SIZE.search(words)
    return family[0] if family else None, size[0] if size else None


def _is_small(sibling: Checkpoint, served: Checkpoint) -> bool:
    return sibling.config.weights <= MAX_SIBLING_SHARE * served.config.weights


def _size_bytes(checkpoint: Checkpoint) -> int:
    return sum(tensor.size_bytes for tensor in checkpoint.tensors.values())
