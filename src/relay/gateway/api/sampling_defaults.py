"""The sampling settings of a request that gives none: the operator's, or else the model's own."""

from contextlib import suppress

from relay.errors import UserError
from relay.gateway.api.bodies import JsonObject, SamplingBody
from relay.gateway.errors import ApiError
from relay.model.checkpoint import Checkpoint

SETTINGS = ("temperature", "top_p", "top_k", "min_p", "repetition_penalty", "presence_penalty")


def sampling_defaults(checkpoint: Checkpoint, override: str | None = None) -> JsonObject:
    """By the names that both the API and `Sampling` use. Raises UserError for a bad `override`."""
    settings: JsonObject = {}
    for name in SETTINGS:
        with suppress(ApiError):  # A value that no request could have is no reason to refuse the model.
            settings |= SamplingBody.of({name: checkpoint.generation.get(name)}).asked()
    try:
        settings |= SamplingBody.parse((override or "{}").encode()).asked()
    except ApiError as error:
        raise UserError(f"check --override-generation-config: {error}") from None
    if others := settings.keys() - SETTINGS:
        raise UserError(f"--override-generation-config takes {', '.join(SETTINGS)}; not {min(others)}")
    return {name: max(value, 0) if name == "top_k" else value for name, value in sorted(settings.items())}
