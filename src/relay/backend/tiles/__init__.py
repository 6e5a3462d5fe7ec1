"""The innermost loops, generated for one type of number and one processor when a model first needs them.

A *tile* keeps a few rows' sums in registers while it streams through weights or the KV cache. Which
instructions it uses, and how many rows and columns it takes at once, depend on the processor. Each sum's
sequence of operations does not, so neither do its bits: `tests.model.specification` states them in NumPy.

Kernels call a tile by its address. So Numba compiles each kernel once, whatever types a model mixes.
"""
