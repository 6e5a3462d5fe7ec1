# A KV cache of 8 bits

**Queries, keys, values and attention weights are all bytes.** The first three are rotated, and the weights are scaled in blocks of 64.
