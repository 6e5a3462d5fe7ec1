"""The fields and tensors that no reader looks at, and why each changes nothing. See `entries`.

These hold for every architecture. Each may add its own, as `Architecture.known`.
"""

from relay.model.entries import Known, assumed, assumed_of_each_layer, harmless


def _are_powers_of_two(sizes: list[int]) -> bool:
    return all(size.bit_count() == 1 for size in sizes)


CONFIG_FIELDS: Known = {
    # Who wrote the file, and how another program should run it.
    **harmless("_name_or_path", "name_or_path", "architectures", "*_version", "unsloth_*", "is_llama_config"),
    **harmless("dtype", "*_dtype", "use_bfloat16", "torchscript", "transformers.js_config", "model_name"),
    **harmless("use_cache", "cache_implementation", "*attn_implementation*", "_flash_attn_2_enabled"),
    **harmless("pretraining_tp", "ep_size", "chunk_size_feed_forward", "return_dict*", "_commit_hash"),
    **harmless("output_attentions", "output_hidden_states", "output_router_logits", "output_scores"),
    **harmless("id2label", "label2id", "_num_labels", "problem_type", "is_decoder", "tokenizer_class"),
    **harmless("max_sequence_length", "model_max_length", "_from_model_config"),
    # Training.
    **harmless("initializer_range", "*dropout", "*aux_loss*", "seq_aux", "router_jitter_noise"),
    **harmless("gradient_checkpointing", "tf_legacy_loss", "finetuning_task"),
    # Old files repeat the settings of `generation_config.json`, or stand in for it.
    **harmless("do_sample", "temperature", "top_k", "top_p", "typical_p", "*_penalty", "early_stopping"),
    **harmless("max_length", "min_length", "num_beam*", "num_return_sequences", "*no_repeat_ngram_size"),
    **harmless("remove_invalid_values", "min_p", "max_new_tokens"),
    # Tokens' roles, images, and heads for drafting.
    **harmless("*_token_id", "*_token_index", "vision_config", "mm_tokens_per_image", "language_model_only"),
    **harmless("num_nextn_predict_layers", "mtp_*", "num_mtp_*", "use_mtp"),
    # Sizes that the tensors' shapes repeat, and counts of experts where there are none.
    **harmless("intermediate_size", "num_experts", "num_local_experts", "n_routed_experts", "qk_head_dim"),
    **harmless("num_experts_per_tok", "first_k_dense_replace", "full_attention_interval"),
    # `rope_parameters` has them too, and comes first.
    **harmless("rope_theta", "rope_parameters.type"),
    **harmless("rope_parameters.original_max_position_embeddings", "rope_parameters.finetuned"),
    # Quantized weights are read by their tensors' types, and inputs and the KV cache are rounded our own way.
    **harmless(
        *(
            f"quantization_config.{name}"
            for names in (
                ("fmt", "scale_fmt", "activation_scheme", "*_per_tensor", "kv_cache_scheme", "config_groups"),
                ("modules_to_*", "ignore", "ignored_layers", "dequantize"),
                ("quantization_status", "global_compression_ratio", "version", "producer"),
                ("activation_scale_ub", "exclude_modules", "kv_cache_quant_algo", "is_checkpoint_fp8_*"),
            )
            for name in names
        )
    ),
    "quantization_config.sparsity_config": lambda how: how.get("format") == "dense",  # Its zeros are stored.
    "quantization_config.weight_block_size": _are_powers_of_two,
    # Options that are off.
    **assumed(False, "attention_bias", "qkv_bias", "mlp_bias", "use_qk_norm", "use_sliding_window"),
    **assumed(False, "use_mrope", "rope_interleaved", "use_bidirectional_attention"),
    **assumed(False, "is_encoder_decoder", "add_cross_attention", "tie_encoder_decoder"),
    **assumed(True, "is_causal"),
    **assumed(0, "*_logit_softcapping", "shared_expert_intermediate_size"),
    **assumed(1, "partial_rotary_factor", "rope_parameters.partial_rotary_factor", "n_group", "topk_group"),
    **assumed(1, "rope_parameters.factor", "rope_parameters.extrapolation_factor", "decoder_sparse_step"),
    **assumed_of_each_layer("full_attention", "layer_types"),
}

FOLDER_TENSORS: Known = {
    **harmless("__metadata__"),
    **harmless("*.rotary_emb.inv_freq"),  # `transformers` too computes these anew.
    **harmless("*.input_scale", "*.k_scale", "*.v_scale"),  # For rounding inputs and the KV cache to FP8.
    **harmless("mtp.*"),  # See `draft_model`.
    **harmless(
        *(
            f"{within}{part}.*"
            for within in ("", "model.")
            for part in ("visual", "vision_tower", "multi_modal_projector")
        )
    ),
}

# Those named for the architecture, without that prefix.
GGUF_SHAPE_FIELDS: Known = {
    # Sizes that the tensors' shapes repeat.
    **harmless("vocab_size", "*feed_forward_length", "attention.key_length", "attention.value_length"),
    **harmless("rope.scaling.original_context_length", "rope.scaling.finetuned"),
    **harmless("vision.*", "mm.*"),  # Images.
    **assumed(True, "attention.causal"),
    **assumed(0, "expert_count", "expert_used_count", "expert_shared_count", "pooling_type"),
    **assumed(0, "*_logit_softcapping", "attention.sliding_window", "attention.max_alibi_bias"),
    **assumed(1, "expert_group_count", "expert_group_used_count", "expert_weights_scale"),
    **assumed(1, "rope.scaling.attn_factor", "rope.scaling.yarn_ext_factor"),
}

GGUF_OTHER_FIELDS: Known = {
    # What the model is called, who made the file, and from what.
    **harmless("general.*", "split.*", "quantize.*", "imatrix.*", "mradermacher.*", "unsloth.*"),
    # `gguf.tokenizer` reads these later.
    **harmless(*(f"tokenizer.ggml.{name}" for name in ("model", "pre", "tokens", "token_type", "scores"))),
    **harmless(*(f"tokenizer.ggml.{name}" for name in ("merges", "add_bos_token", "add_space_prefix"))),
    **harmless("tokenizer.ggml.normalizer.nfc", "tokenizer.ggml.*_token_id", "tokenizer.chat_template*"),
    **harmless("tokenizer.ggml.*_token_ids"),  # Ollama's, where several have one role.
    **harmless("tokenizer.huggingface.json"),  # The same tokenizer again.
    **harmless("tokenizer.ggml.clean_spaces"),  # `transformers` never does that to a BPE's text.
    **assumed(False, "tokenizer.ggml.add_*_token", "tokenizer.ggml.remove_extra_whitespaces"),
    **assumed(False, "tokenizer.ggml.normalizer.*"),
}
