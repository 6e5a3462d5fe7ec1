"""Tiny random checkpoints of every architecture, and their distance from `transformers`."""

import json
from pathlib import Path

import numpy as np
import torch
import transformers

from relay.backend.reference import whole_model
from relay.model.checkpoint import open_checkpoint
from tests.model.steps import feed

SHAPE = {
    "vocab_size": 101,
    "hidden_size": 48,
    "intermediate_size": 80,
    "num_hidden_layers": 2,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "max_position_embeddings": 256,
}
LLAMA3_ROPE = {
    "rope_type": "llama3",
    "rope_theta": 5000.0,
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
GEMMA_ROPE = {
    "full_attention": {"rope_type": "linear", "factor": 8.0, "rope_theta": 1e6},
    "sliding_attention": {"rope_type": "default", "rope_theta": 1e4},
}
EXPERTS = {"num_experts": 5, "num_experts_per_tok": 2, "moe_intermediate_size": 256, "head_dim": 16}
GEMMA = {"num_hidden_layers": 6, "head_dim": 16, "sliding_window": 23, "rope_parameters": GEMMA_ROPE}
HYBRID = {
    "num_hidden_layers": 4,
    "head_dim": 32,
    "linear_num_key_heads": 2,
    "linear_num_value_heads": 6,
    "linear_key_head_dim": 16,
    "linear_value_head_dim": 32,
}
HYBRID_EXPERTS = EXPERTS | HYBRID | {"moe_intermediate_size": 16, "shared_expert_intermediate_size": 32}
YARN = {"rope_type": "yarn", "rope_theta": 5000.0, "factor": 8.0, "original_max_position_embeddings": 32}
YARN |= {"beta_fast": 2.0, "beta_slow": 0.25}
GPT_OSS = {"num_local_experts": 5, "num_experts_per_tok": 2, "head_dim": 16, "sliding_window": 23}
GPT_OSS |= {"rope_parameters": YARN | {"truncate": False}}
CORRECTED = {
    "num_hidden_layers": 3,
    "first_k_dense_replace": 1,
    "n_routed_experts": 12,
    "num_experts_per_tok": 3,
    "moe_intermediate_size": 32,
    "routed_scaling_factor": 2.5,
    "rms_norm_eps": 1e-6,
}
LATENT = CORRECTED | {"q_lora_rank": 32, "kv_lora_rank": 64, "num_key_value_heads": 6, "v_head_dim": 48}
LATENT |= {"qk_nope_head_dim": 32, "qk_rope_head_dim": 8}
DEEPSEEK = {"n_group": 4, "topk_group": 2, "rope_parameters": YARN | {"mscale": 1.0, "mscale_all_dim": 1.0}}
MINIMAX = {"num_local_experts": 5, "num_experts_per_tok": 2, "head_dim": 16, "rotary_dim": 8}
CONFIGS = {
    "llama": ("llama", {"tie_word_embeddings": True}),
    "llama3": ("llama", {"head_dim": 80, "rope_parameters": LLAMA3_ROPE}),
    "mistral": ("mistral", {"sliding_window": 23}),
    "smollm3": ("smollm3", {"num_hidden_layers": 5, "pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2}),
    "qwen2": ("qwen2", {}),
    "qwen3": ("qwen3", {"head_dim": 16}),
    "qwen3_moe": ("qwen3_moe", EXPERTS | {"norm_topk_prob": True}),
    "qwen3_moe_unnormalised": ("qwen3_moe", EXPERTS),
    "qwen3_5": ("qwen3_5_text", HYBRID),
    "qwen3_5_moe": ("qwen3_5_moe_text", HYBRID_EXPERTS),
    "qwen3_next": ("qwen3_next", HYBRID_EXPERTS),
    "gemma3": ("gemma3_text", GEMMA | {"query_pre_attn_scalar": 16}),
    "gemma3_27b": ("gemma3_text", GEMMA | {"query_pre_attn_scalar": 8}),
    "qwen3_yarn": ("qwen3", {"head_dim": 16, "rope_parameters": YARN}),
    "gpt_oss": ("gpt_oss", GPT_OSS),
    "glm4_air": ("glm4_moe", CORRECTED | {"head_dim": 16, "attention_bias": True}),
    "glm4_moe": ("glm4_moe", CORRECTED | {"head_dim": 16, "attention_bias": True, "use_qk_norm": True}),
    "glm4_flash": ("glm4_moe_lite", LATENT),
    "minimax_m2": ("minimax_m2", MINIMAX | {"bos_token_id": 1, "eos_token_id": 2}),
    "deepseek_v3": ("deepseek_v3", LATENT | DEEPSEEK),
}
# Those that are also tested as GGUF files. That format has no fields for the others' options.
IN_GGUF = ["llama", "llama3", "smollm3", "qwen2", "qwen3", "qwen3_moe", "gemma3"]
CONVERTED = Path(__file__).parent / "converted"  # By `experiments.converter_oracle`.
CONVERTED_MODELS = [
    "smollm3",
    "qwen3_5",
    "qwen3_5_moe",
    "qwen3_next",
    "gpt_oss",
    "glm4_moe",
    "minimax_m2",
    "deepseek_v3",
]
CONVERTED_LENGTHS = [1, 2, 5, 50, 200]


def random_model(name, deviation=0.15, **changes):
    torch.manual_seed(0)
    model_type, fields = CONFIGS[name]
    config = transformers.AutoConfig.for_model(model_type, **SHAPE | fields | changes)
    model = transformers.AutoModelForCausalLM.from_config(config).eval()
    for name, weights in model.named_parameters():
        weights.data += deviation * torch.randn_like(weights)
        if name.endswith("A_log"):  # A fresh head forgets within 16 tokens, which would hide a lost state.
            weights.data = torch.linspace(-7, -1, len(weights))
        if name.endswith("dt_bias"):
            weights.data = torch.randn_like(weights)
        if name.endswith(("sinks", "gate_up_proj_bias")):  # Large enough to count, and to be clamped.
            weights.data = 4 * torch.randn_like(weights)
    for name, buffer in model.named_buffers():
        if name.endswith("e_score_correction_bias"):
            buffer += 0.2 * torch.randn_like(buffer)
    return model


def logits_of_both(path, oracle, tokens):
    model = whole_model(open_checkpoint(path))
    logits = model.sampler.logits(feed(model, model.open(len(tokens), [])[0], 0, tokens))
    with torch.no_grad():
        return logits, oracle(torch.tensor([tokens])).logits[0].numpy()


def worst_error(path, oracle, tokens):
    return np.abs(np.subtract(*logits_of_both(path, oracle, tokens))).max()


def change_config(folder, **fields):
    file = folder / "config.json"
    file.write_text(json.dumps(json.loads(file.read_text()) | fields))
