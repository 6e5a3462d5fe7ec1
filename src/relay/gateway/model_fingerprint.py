"""The fingerprint that a front would give a model, which a coordinator must find without a front."""

from pathlib import Path

from relay.control.fingerprint import front_fingerprint
from relay.gateway.sampling_defaults import generation_defaults
from relay.model.chat_templates import DEFAULT, TOOL_USE, templates_in
from relay.model.checkpoint import Checkpoint


def fingerprint_of(
    checkpoint: Checkpoint, template: Path | None, context: int | None, sampling_override: str | None
) -> str:
    sources = templates_in(template) if template else checkpoint.chat_templates
    both = "\0".join(sources.get(name, "") for name in (DEFAULT, TOOL_USE)).rstrip("\0") or None
    return front_fingerprint(
        checkpoint, both, generation_defaults(checkpoint, sampling_override).settings, context
    )
