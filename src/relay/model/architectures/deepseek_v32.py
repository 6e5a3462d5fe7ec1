"""DeepSeek V3.2 and GLM-5: DeepSeek V3, with an indexer that makes its attention sparse."""

import dataclasses
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields
from relay.model.architectures.deepseek_v3 import DEEPSEEK_V3
from relay.model.config import Config, Indexer
from relay.model.entries import assumed, assumed_of_each_layer, harmless
from relay.model.errors import unsupported

# By their names in `config.json`, the fields of a GGUF file, after `attention.indexer.`.
SIZE_FIELDS = {"index_n_heads": "head_count", "index_head_dim": "key_length", "index_topk": "top_k"}
# Whether a layer has an indexer of its own, as each kind of file spells it.
HAS_ITS_OWN = {"full": True, "F": True, True: True, "shared": False, "S": False, False: False}
NAMES = {
    "attn_q_b.weight": "wq_b.weight",
    "attn_k.weight": "wk.weight",
    "k_norm.weight": "k_norm.weight",
    "k_norm.bias": "k_norm.bias",
    "proj.weight": "weights_proj.weight",
}


def _sharing(config: Config, fields: Fields) -> tuple[int, ...]:
    """GLM-5.2's layers that have no indexer. A list comes before a pattern, and that before a period."""
    listed, pattern = fields.get("indexer_types"), fields.get("index_topk_pattern")
    period, offset = fields.get("index_topk_freq"), fields.get("index_skip_topk_offset")
    shift, layers = 1 - (2 if offset is None else offset), range(config.layers)
    kinds = listed or pattern or [max(layer + shift, 0) % max(period or 1, 1) == 0 for layer in layers]
    if len(kinds) != config.layers or not set(kinds) <= HAS_ITS_OWN.keys():
        raise unsupported("an indexer_types that is not full or shared for each layer")
    return tuple(layer for layer in layers if not HAS_ITS_OWN[kinds[layer]])


def _with_indexer(config: Config, fields: Fields, is_glm: bool) -> Config:
    heads, width, chosen = (fields[name] for name in SIZE_FIELDS)
    sharing = _sharing(config, fields) if is_glm else ()
    return replace(config, indexer=Indexer(heads, width, chosen, adjacent_pairs=is_glm, sharing=sharing))


def _from_hugging_face(config: Config, fields: Fields, is_glm: bool) -> Config:
    return _with_indexer(DEEPSEEK_V3.from_hugging_face(config, fields), fields, is_glm)


def _from_gguf(config: Config, fields: Fields, is_glm: bool) -> Config:
    renamed = {name: fields[f"attention.indexer.{own}"] for name, own in SIZE_FIELDS.items()}
    if is_glm:  # The last two are from `missing_fields`.
        renamed["indexer_types"] = fields.get("attention.indexer.types")
        for name in ("topk_freq", "skip_topk_offset"):
            renamed[f"index_{name}"] = fields.get(f"attention.indexer.{name}")
    return _with_indexer(DEEPSEEK_V3.from_gguf(config, fields), renamed, is_glm)


def _architecture(gguf_name: str, model_type: str, is_glm: bool) -> Architecture:
    names = {f"indexer.{ours}": f"self_attn.indexer.{theirs}" for ours, theirs in NAMES.items()}
    return dataclasses.replace(
        DEEPSEEK_V3,
        gguf_name=gguf_name,
        model_types=(model_type,),
        from_gguf=partial(_from_gguf, is_glm=is_glm),
        from_hugging_face=partial(_from_hugging_face, is_glm=is_glm),
        known={
            **DEEPSEEK_V3.known,
            **assumed(is_glm, "indexer_rope_interleave"),
            **assumed_of_each_layer("indexed_attention", "layer_types"),
            **harmless("index_share_for_mtp_iteration"),  # It only saves a head some work.
        },
        names={**DEEPSEEK_V3.names, **names},
    )


DEEPSEEK_V32 = dataclasses.replace(
    _architecture("deepseek32", "deepseek_v32", is_glm=False),
    chat_template=Path(__file__).with_suffix(".jinja"),
)
GLM_DSA = dataclasses.replace(
    _architecture("glm-dsa", "glm_moe_dsa", is_glm=True),
    defaults={**DEEPSEEK_V3.defaults, "rms_norm_eps": 1e-5},
)
