"""The architectures that Relay runs. To add one, write a file like `qwen3.py` and list it here."""

from relay.model.architectures.architecture import Architecture
from relay.model.architectures.deepseek_v3 import DEEPSEEK_V3
from relay.model.architectures.gemma3 import GEMMA3
from relay.model.architectures.glm4_moe import GLM4_MOE
from relay.model.architectures.gpt_oss import GPT_OSS
from relay.model.architectures.llama import LLAMA
from relay.model.architectures.minimax_m2 import MINIMAX_M2
from relay.model.architectures.qwen2 import QWEN2
from relay.model.architectures.qwen3 import QWEN3
from relay.model.architectures.qwen3_moe import QWEN3_MOE
from relay.model.architectures.qwen35 import QWEN3_NEXT, QWEN35, QWEN35_MOE
from relay.model.architectures.smollm3 import SMOLLM3
from relay.model.errors import unsupported

ARCHITECTURES = (
    LLAMA,
    SMOLLM3,
    QWEN2,
    QWEN3,
    QWEN3_MOE,
    QWEN35,
    QWEN35_MOE,
    QWEN3_NEXT,
    GEMMA3,
    GPT_OSS,
    GLM4_MOE,
    MINIMAX_M2,
    DEEPSEEK_V3,
)


def for_gguf(name: str) -> Architecture:
    for architecture in ARCHITECTURES:
        if architecture.gguf_name == name:
            return architecture
    raise unsupported(f"the architecture {name!r}")


def for_hugging_face(model_type: str | None) -> Architecture:
    for architecture in ARCHITECTURES:
        if model_type in architecture.model_types:
            return architecture
    raise unsupported(f"the architecture {model_type!r}")
