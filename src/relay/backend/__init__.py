"""The CPU backend, which owns every tensor and its type. Its results are batch-invariant, to the bit.

- `interface` is all that the ring sees, and `layers` implements it.
- `cache` is the paged KV cache and the prefix cache: start at `cache.kv_cache`. `cache.hybrid_cache` extends
  it for recurrent layers, with `recurrent_plan`, and `cache.window_cache` for sliding windows.
- `kernels` is the forward pass, in Numba. Its innermost loops are generated in `tiles`. The tests'
  `specification` says in plain NumPy what they must compute.
- `formats`, `tensors`, `matrix`, `weights` and `weight_cache` load and pack quantized weights.
- `cores` counts the processor's cores, and `footprint` the memory that a model needs.
- `sampler` draws tokens.
- `draft_network` runs a head or a sibling, and `shortlist` reads out every learned drafter.
- `reference` is the unsplit decoder that every other way of running a model must equal.
"""
