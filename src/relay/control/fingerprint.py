"""What nodes must agree on to give the same tokens, as named parts, so that a refusal can say what differs.

A fingerprint reads `weights=9f.. tokenizer=0c.. arithmetic=41..`. Drafters are left out on
purpose: they decide no token, so nodes with different ones may serve together.
"""

import hashlib
from collections.abc import Collection
from importlib.metadata import version

import msgspec

from relay.cluster.protocols import EDITION
from relay.grammar.states import RECOGNIZER_VERSION
from relay.model.checkpoint import Checkpoint

# Workers have none of these. Those of another edition never meet ours.
_GATEWAY_PARTS = ("template", "sampling", "context", "edition")


def worker_fingerprint(checkpoint: Checkpoint) -> str:
    return with_arithmetic(_model_fingerprint(checkpoint), checkpoint)


def _model_fingerprint(checkpoint: Checkpoint) -> str:
    model = f"weights={checkpoint.loaded_digest()} tokenizer={_digest(checkpoint.tokenizer_json())}"
    return f"{model} {grammars_fingerprint()}"


def with_arithmetic(fingerprint: str, checkpoint: Checkpoint) -> str:
    """It compiles the kernels, so a front leaves this part to its coordinators."""
    from relay.backend.probe import probe_arithmetic  # It needs Numba, which is slow to import.

    return f"{fingerprint} arithmetic={probe_arithmetic(checkpoint)}"


def grammars_fingerprint() -> str:
    return f"recognizer={RECOGNIZER_VERSION} llguidance={version('llguidance')}"


def front_fingerprint(
    checkpoint: Checkpoint, chat_template: str | None, sampling: object = None, context: int | None = None
) -> str:
    template = _digest([chat_template, sorted(checkpoint.special_tokens.items())])
    limit = "full" if context in (None, checkpoint.config.context) else context
    settings = f"template={template} sampling={_digest(sampling)} context={limit}"
    return f"{_model_fingerprint(checkpoint)} {settings} edition={EDITION}"


def workers_share(fingerprint: str) -> str:
    """The fingerprint of the workers that a gateway with this one can use."""
    return " ".join(part for part in fingerprint.split() if part.partition("=")[0] not in _GATEWAY_PARTS)


def system_fingerprint(fingerprint: str) -> str:
    """For clients: under the same one, the same request gives the same tokens."""
    return "fp_" + _digest(sorted(_parts(fingerprint).items()))


def differences(ours: str, others: Collection[str]) -> list[str]:
    """Each part in which none of the `others` agrees with us, in words. Empty if we may join them."""
    our_parts, their_parts = _parts(ours), [_parts(other) for other in others]
    found = []
    for name in our_parts:
        theirs = [each.get(name) for each in their_parts if name in each or name not in _GATEWAY_PARTS]
        if theirs and our_parts[name] not in theirs:
            found.append(f"{name} ({our_parts[name]} here, {theirs[0] or 'none'} there)")
    return found


def differ_only_in_arithmetic(one: str, other: str) -> bool:
    return {name for name, _ in _parts(one).items() ^ _parts(other).items()} == {"arithmetic"}


def _parts(fingerprint: str) -> dict[str, str]:
    return {name: value for name, _, value in (part.partition("=") for part in fingerprint.split())}


def _digest(value: object) -> str:
    return hashlib.sha256(msgspec.json.encode(value)).hexdigest()[:16]
