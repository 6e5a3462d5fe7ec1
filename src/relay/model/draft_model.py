"""Opens a trained drafter: an MTP head, an EAGLE-3 head, or a *sibling*, a small model of the same family.

Each is a checkpoint of ordinary layers. A *head* is one layer, whose input is made from a token and the
served model's state at the token before. That state is the output of the layers that the head *taps*. A head
that lacks an embedding or an output matrix uses the served model's.
"""

import math
import re
from collections.abc import Callable
from pathlib import Path
from typing import Literal, NamedTuple

from msgspec.structs import replace

from relay.model import hugging_face
from relay.model.architectures import for_gguf, for_hugging_face
from relay.model.architectures.architecture import Fields
from relay.model.architectures.llama import LLAMA
from relay.model.checkpoint import Checkpoint, CheckpointError, open_checkpoint, reading
from relay.model.config import EMBEDDING, OUTPUT, OUTPUT_NORM, Config, Shapes
from relay.model.entries import harmless
from relay.model.errors import CONVERT_A_HEAD
from relay.model.fused import Tensors, unfuse
from relay.model.gguf import file as gguf_file
from relay.model.gguf.vocabulary import vocabulary_in
from relay.model.quantization import as_int8
from relay.model.stored import FLOAT_KINDS, TOKEN_IDS, Source
from relay.options import NO_DRAFT_MODEL, ServingOptions
from relay.system.user_files import read_json

# Members of one family may name a few special tokens differently. That costs only the drafts of those.
MIN_SHARED_VOCABULARY = 0.99
MIN_ROUNDED_WEIGHTS = 2**16

FUSE, FUSE_NORM, STATE_NORM = "fc.weight", "enc.output_norm.weight", "blk.0.attn_norm_2.weight"
TAP_NORM = "fc_norm.{}.weight"
MTP_FUSE, MTP_TOKEN_NORM, MTP_STATE_NORM = (
    f"blk.0.nextn.{role}.weight" for role in ("eh_proj", "enorm", "hnorm")
)

# Our names, for what llama.cpp and Hugging Face folders call a head's tensors.
_MTP_GGUF = {
    "blk.0.nextn.shared_head_norm.weight": OUTPUT_NORM,
    "blk.0.nextn.shared_head_head.weight": OUTPUT,
    "blk.0.nextn.embed_tokens.weight": EMBEDDING,
}
_MTP_FOLDER = {
    **dict.fromkeys(("fc", "eh_proj"), MTP_FUSE),
    **dict.fromkeys(("pre_fc_norm_embedding", "enorm"), MTP_TOKEN_NORM),
    **dict.fromkeys(("pre_fc_norm_hidden", "hnorm"), MTP_STATE_NORM),
    **dict.fromkeys(("norm", "shared_head.norm"), OUTPUT_NORM),
}
_FIRST_LAYER = "model.layers.0."
_TAPS = "eagle_aux_hidden_state_layer_ids"
_EAGLE_LAYER = re.compile(r"^(midlayer|layers\.0)\.")
_EAGLE_FOLDER = {
    "fc.weight": FUSE,
    "input_norm.weight": FUSE_NORM,
    "model.layers.0.hidden_norm.weight": STATE_NORM,
    "norm.weight": OUTPUT_NORM,
    "lm_head.weight": OUTPUT,
    "embed_tokens.weight": EMBEDDING,
    "d2t": TOKEN_IDS,
}


class DraftModel(NamedTuple):
    checkpoint: Checkpoint
    taps: tuple[int, ...] = ()  # A sibling has none.
    norms_residual: bool = False  # EAGLE-3's `norm_before_residual`.
    norms_output: bool = False  # Its `norm_output`: the next level takes the state that the readout does.
    ids_are_offsets: bool = False  # In a folder, `TOKEN_IDS` holds each token less its index.
    # The model's own, named by the operator, or found by Relay. That decides its claim on memory.
    origin: Literal["own", "named", "found"] = "own"

    def describe(self) -> str:
        kinds = {None: "draft model", "eagle3": "EAGLE-3 head", "mtp": "MTP head of"}
        return f"the {kinds[self.checkpoint.config.head]} {self.checkpoint.title}"


class _MismatchError(CheckpointError):
    """The files are sound, but cannot draft for this model."""


def open_draft_model(
    path: Path | None, served: Checkpoint, *, checks_tokens: bool = True
) -> DraftModel | None:
    """The one at `path`, or else the served model's own head, if it has one. Raises CheckpointError.

    Comparing a sibling's tokens takes seconds, which a stage that only needs the taps need not spend.
    """
    if path is None and not served.has_head:
        return None
    path = path.expanduser().absolute() if path else served.path
    try:
        with reading(path):
            head = (_head_in_folder if path.is_dir() else _head_in_gguf)(path, served)
        draft = head or _sibling(open_checkpoint(path), served, checks_tokens)
    except _MismatchError as error:
        raise CheckpointError(
            f"{path.name} cannot draft for {served.title}: {error}. "
            "Give --draft-model a head that was trained for this model, or a small model of its family"
        ) from None
    cache = served.config.kv_cache_dtype if draft.checkpoint.config.suits_int8_cache else "auto"
    return draft._replace(checkpoint=draft.checkpoint.with_cache(cache))


def usable_draft_model(
    serving: ServingOptions, served: Checkpoint, tell: Callable[[str], object], *, checks_tokens: bool = False
) -> DraftModel | None:
    """A drafter decides no token, so one that cannot be opened is reported, and the ring does without."""
    if serving.drafter or serving.draft_choice == "declined" or serving.draft_model == NO_DRAFT_MODEL:
        return None
    try:
        draft = open_draft_model(serving.draft_model, served, checks_tokens=checks_tokens)
    except CheckpointError as error:
        tell(f"passing over the draft model: {error}")
        return None
    if draft and serving.draft_model:
        return draft._replace(origin="found" if serving.draft_choice == "found" else "named")
    return draft


def _sibling(draft: Checkpoint, served: Checkpoint, checks_tokens: bool) -> DraftModel:
    if checks_tokens:
        ours, theirs = served.tokenizer().get_vocab(), draft.tokenizer().get_vocab()
        shared = len(ours.items() & theirs.items()) / len(ours)
        _require(shared >= MIN_SHARED_VOCABULARY, f"they share only {shared:.0%} of their tokens")
    draft.tensors |= _in_eight_bits(draft.tensors)
    return DraftModel(draft)


def _head_in_gguf(path: Path, served: Checkpoint) -> DraftModel | None:
    """A file with an MTP head drafts with it only if it is the served model, or has no other layers."""
    fields, tensors, _ = gguf_file.read_parts(path)
    name = fields["general.architecture"]
    shape = gguf_file.under(f"{name}.", fields)
    if name != "eagle3" and path != served.path and "blk.0.attn_norm.weight" in tensors:
        return None
    config = gguf_file.common_config(shape, vocabulary_in(fields), tensors)
    if name == "eagle3":
        divisors = tensors.pop(gguf_file.ROPE_DIVISORS, None)
        config = gguf_file.with_divisors(config, divisors) if divisors else config
        return _eagle3(path, served, config, gguf_file.with_adjacent_pairs(tensors), shape)
    architecture, prefix = for_gguf(name), f"blk.{config.layers}."
    own = {
        f"blk.0.{key.removeprefix(prefix)}": each for key, each in tensors.items() if key.startswith(prefix)
    }
    own = {
        _MTP_GGUF.get(key, key): each for key, each in gguf_file.own_layers(own, architecture, 1, 1).items()
    }
    config = _as_mtp(served, gguf_file.read_config(architecture, fields, tensors))
    return _mtp(path, served, config, unfuse(config, own))


def _head_in_folder(path: Path, served: Checkpoint) -> DraftModel | None:
    fields = read_json(path / "config.json")
    if path != served.path:
        return _eagle3_in_folder(path, served, fields) if "draft_vocab_size" in fields else None
    config, listing = _as_mtp(served, served.config), hugging_face.list_folder(path)
    # Qwen's is named apart. GLM's and DeepSeek's is the layer after the last.
    prefix, architecture = (
        re.compile(rf"^(mtp\.(layers\.0\.)?|model\.layers\.{served.config.layers}\.)"),
        for_hugging_face(fields["model_type"]),
    )
    layer = {prefix.sub(_FIRST_LAYER, name): each for name, each in listing.items() if prefix.match(name)}
    extras = {
        ours: hugging_face.locate(layer, name)._replace(
            less_one=architecture.gains_less_one and ours != MTP_FUSE
        )
        for theirs, ours in _MTP_FOLDER.items()
        if (name := f"{_FIRST_LAYER}{theirs}.weight") in layer
    }
    return _mtp(path, served, config, hugging_face.find_all(layer, architecture, config) | extras)


def _eagle3_in_folder(path: Path, served: Checkpoint, fields: Fields) -> DraftModel:
    if not any(path.glob("*.safetensors")):
        raise CheckpointError(f"{path.name} has no safetensors. {CONVERT_A_HEAD}")
    fields = {**fields, **fields.get("transformer_layer_config", {})}
    # Each trainer adds fields of its own. One that we pass over can cost drafts, but never a token.
    config = hugging_face.read_config({**fields, "model_type": "llama"}, (), known=harmless("*"))
    config = replace(config, head="eagle3")
    listing = {
        _EAGLE_LAYER.sub("model.layers.0.", name.removeprefix("model.")): x
        for name, x in hugging_face.list_folder(path).items()
    }
    known = {"t2d", *map(LLAMA.hugging_face_name, config.shapes)}
    others = {
        _EAGLE_FOLDER.get(name, name): hugging_face.locate(listing, name) for name in listing.keys() - known
    }
    layers, nested = served.config.layers, (fields.get("eagle_config") or {}).get(_TAPS) or [0]
    # SGLang takes a list that begins with one to name the layers whose outputs are read.
    inputs = [layer + (nested[0] == 1) for layer in nested if layer] or fields.get(_TAPS)
    fields = {**fields, "target_layers": inputs or [2, layers // 2, layers - 3]}
    head = _eagle3(path, served, config, hugging_face.find_all(listing, LLAMA, config) | others, fields)
    return head._replace(ids_are_offsets=True)


def _eagle3(path: Path, served: Checkpoint, config: Config, tensors: Tensors, fields: Fields) -> DraftModel:
    """Its files name the layers whose inputs it reads."""
    model, taps = served.config, tuple(int(layer) - 1 for layer in fields["target_layers"])
    _require(all(0 <= tap < model.layers for tap in taps), "it reads layers that the model lacks")
    _require(config.vocabulary == model.vocabulary, "their vocabularies differ")
    tapped, width = len(taps) * model.width, config.width
    needed: Shapes = {FUSE: (width, tapped), STATE_NORM: (width,), OUTPUT_NORM: (width,)}
    needed |= {FUSE_NORM: (tapped,)} if fields.get("norm_before_fc") else {}
    needed |= {TAP_NORM.format(tap): (model.width,) for tap in range(len(taps)) if fields.get("fc_norm")}
    if ids := tensors.get(TOKEN_IDS):
        _require(ids.kind == "I64" and ids.shape[0] > 0, "its d2t is no list of tokens")
        needed |= {TOKEN_IDS: ids.shape[:1], OUTPUT: (ids.shape[0], width)}
    checkpoint = _head(path, served, replace(config, head="eagle3"), tensors, needed)
    return DraftModel(
        checkpoint, taps, bool(fields.get("norm_before_residual")), bool(fields.get("norm_output"))
    )


def _as_mtp(served: Checkpoint, config: Config) -> Config:
    """An MTP head is one of its model's attention layers."""
    sizes = [(each.layers, each.width, each.vocabulary) for each in (config, served.config)]
    _require(sizes[0] == sizes[1], "it is the head of a model of another size")
    return replace(config, layers=1, recurrent_layers=(), delta_net=None, dense_layers=(), head="mtp")


def _mtp(path: Path, served: Checkpoint, config: Config, tensors: Tensors) -> DraftModel:
    norms = dict.fromkeys((MTP_TOKEN_NORM, MTP_STATE_NORM, OUTPUT_NORM), (config.width,))
    needed = {MTP_FUSE: (config.width, 2 * config.width), **norms}
    return DraftModel(
        _head(path, served, config, tensors, needed), (served.config.layers - 1,), norms_output=True
    )


def _head(path: Path, served: Checkpoint, config: Config, tensors: Tensors, needed: Shapes) -> Checkpoint:
    """Kernels check no index, so every tensor's shape is checked here, the borrowed ones' included."""
    model, table = served.config, (served.config.vocabulary, config.width)
    shapes = {EMBEDDING: table, OUTPUT: table} | config.shapes | needed
    borrowed = {EMBEDDING: served.tensors[EMBEDDING], OUTPUT: served.tensors[model.output_name]}
    for name, shape in shapes.items():
        found = tensors.get(name) or borrowed.get(name)
        complaint = f"its {name} is {found.shape if found else 'missing'}, not {shape}"
        _require(found is not None and found.shape == shape, complaint)
    unused = tensors.keys() - shapes.keys()  # Such a tensor means arithmetic that we do not have.
    _require(not unused, f"Relay has no use for its {min(unused, default=None)}")
    config = replace(config, context=model.context, tied=False)
    return Checkpoint(path, Source(config, tensors | _in_eight_bits(tensors), (), served.tokenizer, {}, {}))


def _in_eight_bits(tensors: Tensors) -> Tensors:
    """The large matrices that are stored as floats, as heads are published.

    A pass's time goes on reading them.
    """
    large = {name: each for name, each in tensors.items() if math.prod(each.shape) >= MIN_ROUNDED_WEIGHTS}
    floats = {name: each for name, each in large.items() if each.kind in FLOAT_KINDS}
    return as_int8({name: each for name, each in floats.items() if name not in (EMBEDDING, OUTPUT)})


def _require(condition: bool, complaint: str) -> None:
    if not condition:
        raise _MismatchError(complaint)
