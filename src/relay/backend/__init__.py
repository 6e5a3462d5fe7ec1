"""The CPU backend, which owns every tensor and its type. Its results are batch-invariant, to the bit.

- `interface` is all that the ring sees, and `layers` implements it.
- `kv_cache` and `pages` are the paged KV cache and the prefix cache. `hybrid_cache` extends them for
  recurrent layers, with `recurrent_plan`, and `window_cache` for sliding windows. Both use `attachments`.
- `kernels` is the forward pass, in Numba. Its innermost loops are generated in `tiles`. The tests'
  `specification` says in plain NumPy what they must compute.
- `formats`, `tensors`, `matrix`, `weights` and `weight_cache` load and pack quantized weights.
- `sampler` draws tokens.
- `draft_network` runs a head or a sibling, and `shortlist` reads out every learned drafter.
- `reference` is the unsplit decoder that every other way of running a model must equal.
"""
