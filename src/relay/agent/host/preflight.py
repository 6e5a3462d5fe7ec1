"""What `relay up` and `relay serve` check before they start anything, so that a mistake costs one line."""

import ssl
from collections.abc import Callable, Collection
from dataclasses import fields
from pathlib import Path
from typing import TYPE_CHECKING, NoReturn

from relay.backend.cache.key_balance import check_biases
from relay.backend.footprint import is_16_bit, model_bytes
from relay.coordinator.keys.keys_file import read_keys
from relay.errors import UserError
from relay.front.prompt.chat_template import ChatTemplate
from relay.gateway.sampling_defaults import Defaults, generation_defaults
from relay.model.chat_templates import templates_in
from relay.model.checkpoint import TOY, Checkpoint, CheckpointError, open_checkpoint
from relay.model.draft_model import open_draft_model, usable_draft_model
from relay.model.stored import FLOAT_KINDS, WIDENED_TO
from relay.model.token_bytes import token_bytes_of
from relay.options import ApiOptions, ServingOptions
from relay.speculation.config import SpeculationConfig
from relay.speculation.drafters.distilled.file import read_drafter
from relay.system.terminal import Terminal

if TYPE_CHECKING:
    from relay.model.hub import HubId

_WHEN_IT_DRAFTS = "a draft model needs two or more stages, and adaptive speculation."
_INT8_WEIGHTS = (
    "--quantize int8 would halve the weights' memory and multiply several times as many rows a second. "
    "It changes tokens, by about as much as Q8_0 does."
)
_INT8_CACHE = "--kv-cache-dtype int8 would halve the KV cache and attention's time. It too changes tokens."
# Which drafter a ring does use is told once it serves.
_BEFORE_THE_CACHE = "A draft model that is named gets its memory before the KV cache does."
_IF_IT_FITS = (
    "A draft model or a head is used only if the first stage has memory to spare beside its KV cache."
)


def find_model(
    model: str, terminal: Terminal, served: Collection[str] = (), *, is_repeated: bool = False
) -> tuple[Checkpoint, str | None]:
    """And its Hub id without a revision, if that is how it was named.

    `served` has the last start's paths, and `is_repeated` says whether that named it in the same words.
    """
    if model == "toy":
        return open_checkpoint(), None
    if not (found := hub_id_of(model)):
        return open_checkpoint(Path(model)), None
    from relay.model.hub import open_from_hub

    terminal.wait(f"Fetching what the cache lacks of {model} from the Hub")
    checkpoint = open_from_hub(_as_last_served(found, served, terminal, is_repeated))
    terminal.say(f"Model: {checkpoint.path}")
    if (last := found.commit_among(served)) not in (None, found.commit_among([str(checkpoint.path)])):
        terminal.say(f"The last start served the commit {last}. Its streams must not be resumed here.")
    return checkpoint, found.name


def find_draft_model(
    path: Path, terminal: Terminal, served: Collection[str] = (), *, is_repeated: bool = False
) -> Path:
    """The path itself, unless it is a Hub id."""
    if not (found := hub_id_of(str(path))):
        return path
    from relay.model.hub import fetch_from_hub

    terminal.wait(f"Fetching what the cache lacks of {path} from the Hub")
    return fetch_from_hub(_as_last_served(found, served, terminal, is_repeated))


def on_this_machine(model: Path | None, terminal: Terminal) -> tuple[Path | None, str | None]:
    """For `--model`: its path, and its Hub id if that is how it was named."""
    if model is None or not hub_id_of(str(model)):
        return model, None
    checkpoint, hub_id = find_model(str(model), terminal)
    return checkpoint.path, hub_id


def hub_id_of(name: str) -> "HubId | None":
    """A file of that name comes first, and then the Hub's library, which is slow to load, is not needed."""
    if (path := Path(name).expanduser()).exists() or path.suffix == ".gguf" or "/" not in name:
        return None
    from relay.model.hub import HubId

    return HubId.parse(name)


def may_draft(serving: ServingOptions, stages: int) -> bool:
    return stages > 1 and SpeculationConfig.parse(serving.speculation).mode == "adaptive"


def _as_last_served(
    model: "HubId", served: Collection[str], terminal: Terminal, is_repeated: bool
) -> "HubId":
    """Or a mere reboot could end the other gateways' streams, and resume them with other weights."""
    commit = model.commit_among(served)
    if not commit or (model.revision and (commit.startswith(model.revision) or not is_repeated)):
        return model
    advice = "run `relay model replace`" if model.revision else f"serve {model.name}@main once"
    terminal.say(f"{model.name} stays at the commit that it had. For the latest, {advice}.")
    return model._replace(revision=commit)


def check_serving(
    checkpoint: Checkpoint, serving: ServingOptions, stages: int, tell: Callable[[str], None]
) -> None:
    layers = checkpoint.config.layers
    if not 1 <= stages <= layers:
        raise UserError(f"the model has {layers} layers, so --stages must be from 1 to {layers}")
    if (serving.max_model_len or 0) > (context := checkpoint.config.context):
        raise UserError(f"the model's context is {context:,} tokens, so --max-model-len can be no more")
    token_bytes_of(checkpoint.tokenizer(), checkpoint.config.vocabulary)  # Or nodes would fail at each start.
    _tell_defaults(generation_defaults(checkpoint, serving.override_generation_config), tell)
    SpeculationConfig.parse(serving.speculation)
    for option in (field.name for field in fields(ServingOptions)):
        if isinstance(value := getattr(serving, option), Path) and not value.exists():
            raise UserError(f"there is no {value}; check --{option.replace('_', '-')}")
    _check_template(checkpoint, serving.chat_template)
    _tell_conversions(checkpoint.with_cache(serving.kv_cache_dtype), serving.quantize, tell)
    if serving.draft_model and serving.drafter:
        raise UserError("give --draft-model or --drafter, not both")
    drafts = may_draft(serving, stages)
    if serving.draft_model and (draft := open_draft_model(serving.draft_model, checkpoint)):
        if not drafts:
            tell(f"{draft.checkpoint.title} is unused: {_WHEN_IT_DRAFTS}")
        else:
            tell(_IF_IT_FITS if serving.draft_choice == "found" else _BEFORE_THE_CACHE)
    elif drafts and usable_draft_model(serving, checkpoint, tell):
        tell(_IF_IT_FITS)
    elif drafts and (advice := _advice_on_distilling(checkpoint, serving.drafter)):
        tell(advice)


def _tell_conversions(checkpoint: Checkpoint, quantize: str | None, tell: Callable[[str], None]) -> None:
    if widened := [tensor for tensor in checkpoint.tensors.values() if tensor.widened_from]:
        kinds = ", ".join(sorted({str(tensor.widened_from) for tensor in widened}))
        more_gb = sum(tensor.loaded_bytes - tensor.size_bytes for tensor in widened) / 1e9
        tell(f"With no kernel for {kinds}, Relay widens it to {WIDENED_TO}: {more_gb:.2f} GB more memory.")
    loaded = checkpoint.quantized(quantize)
    if quantize and not loaded.quantization:
        tell(f"{checkpoint.title} has no floats to round, so --quantize changes nothing.")
    if (more_gb := (model_bytes(loaded) - model_bytes(checkpoint)) / 1e9) >= 0.01:
        tell(f"--quantize {quantize} widens this model's weights: {more_gb:.2f} GB more memory.")
    _advise_on_eight_bits(checkpoint, quantize, tell)


def _advise_on_eight_bits(checkpoint: Checkpoint, quantize: str | None, tell: Callable[[str], None]) -> None:
    config = checkpoint.config
    check_biases(checkpoint)
    if not quantize and is_16_bit(config) and _is_all_floats(checkpoint):
        tell(_INT8_WEIGHTS)
        if config.kv_cache_dtype == "auto" and config.suits_int8_cache:
            tell(_INT8_CACHE)


def _is_all_floats(checkpoint: Checkpoint) -> bool:
    return all(tensor.kind in FLOAT_KINDS for tensor in checkpoint.tensors.values())


def _check_template(checkpoint: Checkpoint, file: Path | None) -> None:
    for source in (templates_in(file) if file else checkpoint.chat_templates).values():
        ChatTemplate(source, checkpoint.special_tokens)


def _tell_defaults(defaults: Defaults, tell: Callable[[str], None]) -> None:
    if settings := defaults.settings.items():
        tell(f"Sampling defaults: {', '.join(f'{name} {value:.10g}' for name, value in settings)}.")
    if defaults.ignored:
        tell(f"Of the model's generation config, Relay ignores {', '.join(defaults.ignored)}.")


def _advice_on_distilling(checkpoint: Checkpoint, path: Path | None) -> str | None:
    command = f"relay distill --model {checkpoint.path} --minutes"
    try:
        drafter, why = read_drafter(checkpoint, path), f"{checkpoint.title} has no drafter"
    except CheckpointError as error:
        drafter, why = None, str(error)
    if drafter is None:
        return f"{why}, so drafts come by retrieval. For more speed, even while serving: {command} 20"
    minutes = 4 * drafter.label.minutes
    return None if checkpoint.path == TOY else f"For a better drafter: {command} {minutes:.0f}"


def _refuse_passphrase() -> NoReturn:
    raise UserError(
        "the key for HTTPS needs a passphrase; give --ssl-keyfile one without, from `openssl pkey`"
    )


def check_api(api: ApiOptions) -> None:
    if api.api_keys:
        read_keys(api.api_keys)
    if api.ssl_keyfile and not api.ssl_certfile:
        raise UserError("--ssl-keyfile needs --ssl-certfile")
    if api.ssl_certfile:
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(
                api.ssl_certfile, api.ssl_keyfile, _refuse_passphrase
            )
        except OSError as error:
            raise UserError(f"cannot serve HTTPS ({error}); check --ssl-certfile and --ssl-keyfile") from None
