"""How a checkpoint is refused."""

SUPPORTED = (
    "Relay runs Llama, Mistral, SmolLM3, Qwen2, Qwen3, Qwen3 MoE, Qwen3.5, Qwen3.5 MoE, Qwen3 Next, "
    "Gemma 3, gpt-oss, GLM4 MoE (4.5 to 4.7), MiniMax-M2, DeepSeek V3 and Kimi K2 models, "
    "from a Hugging Face folder of safetensors or a GGUF file"
)


class CheckpointError(ValueError):
    """A checkpoint is missing, broken or of a kind that Relay does not run. The message is one line."""


class UnlistedError(CheckpointError):
    """Neither the Hub nor its cache says which files a model has."""


def unsupported(what: str) -> CheckpointError:
    return CheckpointError(f"{what} is not supported: {SUPPORTED}")


def lacks_field(name: str) -> CheckpointError:
    return CheckpointError(f"the model lacks the field {name!r}")


CONVERT_A_HEAD = (
    "Relay never unpickles, so convert a head that is only a pytorch_model.bin with llama.cpp's "
    "`convert_hf_to_gguf.py HEAD --target-model-dir MODEL`"
)
