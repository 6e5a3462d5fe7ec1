"""The settings of a request that gives none: the operator's, or else those in `generation_config.json`."""

from collections.abc import Mapping
from fnmatch import fnmatch
from typing import Annotated, Any, NamedTuple

import msgspec
import pydantic

from relay.errors import UserError
from relay.gateway.request_limits import Penalty, Probability, RepetitionPenalty, Temperature, TopK
from relay.model.checkpoint import Checkpoint
from relay.system.user_files import parse_json

OPTION = "--override-generation-config"
SETTINGS: dict[str, Any] = {
    "temperature": Temperature,
    "top_p": Probability,
    "top_k": TopK,
    "min_p": Probability,
    "repetition_penalty": RepetitionPenalty,
    "presence_penalty": Penalty,
}
_KINDS: dict[str, object] = {
    **dict.fromkeys(SETTINGS, float),
    "top_k": int,
    "do_sample": bool,
    "max_new_tokens": Annotated[int, msgspec.Meta(ge=1)],
}
# These decide no token, or are read with the model.
_NOTES = ("_*", "*_version", "[bpe]??_token_id", "*cache*", "output_*", "return_*", "trust_remote_code")
_OFF_AT_ONE = ("num_beam*", "num_return_sequences", "typical_p", "*_penalty")


class Defaults(NamedTuple):
    sampling: dict[str, Any]  # By the names that both the API and `Sampling` use.
    max_tokens: int | None
    ignored: list[str]  # What else the model's files ask for, in words.

    @property
    def settings(self) -> dict[str, Any]:
        return self.sampling | ({"max_tokens": self.max_tokens} if self.max_tokens else {})


def sampling_defaults(checkpoint: Checkpoint, override: str | None = None) -> dict[str, Any]:
    return generation_defaults(checkpoint, override).sampling


def generation_defaults(checkpoint: Checkpoint, override: str | None = None) -> Defaults:
    """Raises UserError for a bad `override`. A bad value of the model's is no reason to refuse the model."""
    if not isinstance(given := parse_json(override or "{}", OPTION), dict):
        raise UserError(f"{OPTION} takes a JSON object")
    operators, refused = _read(given)
    if refused:
        raise UserError(f"{OPTION} cannot take {next(iter(refused.values()))}; it takes {', '.join(_KINDS)}")
    own, unused = _read({name: value for name, value in checkpoint.generation.items() if name not in given})
    if "temperature" in operators:
        own.pop("do_sample", None)
    settings = own | operators
    if settings.get("do_sample") is False:
        settings["temperature"] = 0.0
    ignored = [
        words for name, words in unused.items() if _asks_for_something(name, checkpoint.generation[name])
    ]
    sampling = {name: settings[name] for name in sorted(SETTINGS) if name in settings}
    return Defaults(sampling, settings.get("max_new_tokens"), ignored)


def _read(fields: Mapping[str, object]) -> tuple[dict[str, Any], dict[str, str]]:
    """The settings, and in words each field that is none. A null sets nothing."""
    settings, others = {}, {}
    for name, value in fields.items():
        if name not in _KINDS:
            others[name] = name
        elif value is not None:
            try:
                settings[name] = _checked(name, value)
            except (pydantic.ValidationError, msgspec.ValidationError):
                others[name] = f"the value {value!r} for {name}"
    return settings, others


def _checked(name: str, written: object) -> object:
    value = msgspec.convert(written, _KINDS[name], strict=False)  # As people type them: "0.7", or 40.0.
    if name in SETTINGS:
        pydantic.TypeAdapter(SETTINGS[name]).validate_python(value)
    return max(value, 0) if name == "top_k" else value


def _asks_for_something(name: str, value: object) -> bool:
    if name in _KINDS:
        return True
    is_off = not value or (value == 1 and any(fnmatch(name, each) for each in _OFF_AT_ONE))
    return not is_off and not any(fnmatch(name, each) for each in _NOTES)
