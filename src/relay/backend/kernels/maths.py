"""Our own `exp` and `log` on vectors, since libm's differ between machines. Coefficients are Cephes'."""

import numpy as np

from relay.backend.interface import Floats
from relay.backend.kernels.jit import inline
from relay.backend.kernels.simd import (
    LANES,
    Vector,
    fma,
    from_bits,
    if_above,
    lane,
    load,
    max_lanes,
    maximum,
    minimum,
    splat,
    to_bits,
    to_float,
)

LN2_HIGH, LN2_LOW = 0.693359375, -2.12194440e-4
LOG2_E = 1.44269504088896341
ROUNDER = 1.5 * 2**23  # Adding it rounds to a whole number, which the low bits then hold.
EXP_RANGE = 87.0
ONE_BITS, SQRT_HALF_BITS = 0x3F800000, 0x3F3504F3
INFINITY_BITS, NAN_BITS = 0x7F800000, 0x7FC00000
GELU_SLOPE = 1.5957691216057308  # The square root of 8 / pi.
SWIGLU_LIMIT, SWIGLU_SLOPE = 7.0, 1.702


@inline
def exp(x: Vector) -> Vector:
    """Zero below `-EXP_RANGE`. The caller keeps `x` below `EXP_RANGE`. A NaN stays one."""
    rounded = fma(x, LOG2_E, ROUNDER)
    whole = rounded - ROUNDER
    r = fma(whole, -LN2_LOW, fma(whole, -LN2_HIGH, x))
    p = fma(fma(fma(r, 1.9875691500e-4, 1.3981999507e-3), r, 8.3334519073e-3), r, 4.1665795894e-2)
    p = fma(fma(fma(fma(p, r, 1.6666665459e-1), r, 5.0000001201e-1), r, 1.0), r, 1.0)
    return if_above(-EXP_RANGE, x, 0.0, p * from_bits((to_bits(rounded) << 23) + ONE_BITS))


@inline
def log(x: Vector) -> Vector:
    """Of positive, normal numbers."""
    bits = to_bits(x) + (ONE_BITS - SQRT_HALF_BITS)
    whole = to_float((bits >> 23) - 127)
    r = from_bits((bits & 0x7FFFFF) + SQRT_HALF_BITS) - 1.0
    p = fma(fma(fma(r, 7.0376836292e-2, -1.1514610310e-1), r, 1.1676998740e-1), r, -1.2420140846e-1)
    p = fma(fma(fma(p, r, 1.4249322787e-1), r, -1.6668057665e-1), r, 2.0000714765e-1)
    p = fma(fma(fma(p, r, -2.4999993993e-1), r, 3.3333331174e-1), r, -0.5)
    return fma(whole, LN2_HIGH, fma(whole, LN2_LOW, fma(p * r, r, r)))


@inline
def sigmoid(x: Vector) -> Vector:
    return 1.0 / (exp(minimum(EXP_RANGE, 0.0 - x)) + 1.0)


@inline
def softplus(x: Vector) -> Vector:
    return maximum(0.0, x) + log(exp(minimum(x, 0.0 - x)) + 1.0)


@inline
def silu(x: Vector) -> Vector:
    return x / (exp(minimum(EXP_RANGE, 0.0 - x)) + 1.0)


@inline
def gelu(x: Vector) -> Vector:
    """The approximation by `tanh`, which is a sigmoid of a cubic."""
    return x / (exp(minimum(EXP_RANGE, fma(x * x, 0.044715, 1.0) * x * -GELU_SLOPE)) + 1.0)


@inline
def clamped_swiglu(gates: Vector, values: Vector) -> Vector:
    x = minimum(SWIGLU_LIMIT, gates)
    opened = x / (exp(minimum(EXP_RANGE, x * -SWIGLU_SLOPE)) + 1.0)
    return opened * (minimum(SWIGLU_LIMIT, maximum(-SWIGLU_LIMIT, values)) + 1.0)


@inline
def exp_of(x: float | np.float32) -> float:
    result: float = lane(exp(splat(x, LANES)), 0)
    return result


@inline
def to_bfloat16(x: Vector) -> Vector:
    """The nearest, with ties to even, still as float32. What is not finite becomes a NaN."""
    bits = to_bits(x)
    rounded = (bits + 0x7FFF + ((bits >> 16) & 1)) & 0xFFFF0000
    return from_bits(if_above(INFINITY_BITS, bits & 0x7FFFFFFF, rounded, NAN_BITS))


@inline
def largest(values: Floats, start: int, stop: int) -> float:
    """Of whole vectors, passing over NaNs."""
    top = splat(-np.inf, LANES)
    for at in range(start, stop, LANES):
        top = maximum(load(values, at, LANES), top)
    result: float = max_lanes(top)
    return result
