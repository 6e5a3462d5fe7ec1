"""The arithmetic, compiled by Numba.

What must always hold: each output is one fixed sequence of IEEE operations, whatever the batch, the
thread count or the processor. So no fast-math, no BLAS, no libm, and no sum whose order depends on a size.
Arrays given to a kernel are C-contiguous, and nothing checks their bounds.
"""
