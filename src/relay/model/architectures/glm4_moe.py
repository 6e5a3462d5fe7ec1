"""GLM-4.5 to 4.7: DeepSeek V3's experts after a few plain layers, and half of each head rotated."""

from msgspec.structs import replace

from relay.model.architectures.architecture import Architecture, Fields, rotary_share
from relay.model.architectures.deepseek_v3 import (
    DEEPSEEK_V3,
    EXPERTS_KNOWN,
    experts_from_gguf,
    experts_from_hugging_face,
)
from relay.model.config import Config


def _from_hugging_face(config: Config, fields: Fields) -> Config:
    return replace(
        experts_from_hugging_face(config, fields),
        qkv_bias=fields.get("attention_bias", False),
        qk_norm=fields.get("use_qk_norm", False),
        rotary_width=int(config.head_width * rotary_share(fields)),
    )


GLM4_MOE = Architecture(
    gguf_name="glm4moe",
    model_types=("glm4_moe",),
    from_gguf=experts_from_gguf,
    from_hugging_face=_from_hugging_face,
    defaults={"partial_rotary_factor": 0.5, "rms_norm_eps": 1e-5},
    known=EXPERTS_KNOWN,
    names=DEEPSEEK_V3.names,
    gguf_roles={"post_attention_norm": "ffn_norm"},
)
