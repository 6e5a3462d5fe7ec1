"""Every tensor and its type: the exact kernels, the KV cache, the sampler and the unsplit reference."""
