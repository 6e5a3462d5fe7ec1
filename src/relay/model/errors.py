"""How a checkpoint is refused."""

SUPPORTED = (
    "Relay runs Llama, Mistral, Qwen2, Qwen3, Qwen3 MoE, Qwen3.5, Qwen3.5 MoE, Qwen3 Next "
    "and Gemma 3 models, "
    "from a Hugging Face folder of safetensors or a GGUF file"
)


class CheckpointError(ValueError):
    """A checkpoint is missing, broken or of a kind that Relay does not run. The message is one line."""


def unsupported(what: str) -> CheckpointError:
    return CheckpointError(f"{what} is not supported: {SUPPORTED}")
