"""What the kernels compute, to the bit, in plain and slow NumPy. Tests hold the kernels to it.

It knows nothing of batches, pages, trees, tiles, threads or processors, so none of them can matter.
"""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from relay.backend.cache.key_balance import balance_of, has_centres, has_factors
from relay.backend.footprint import is_16_bit, kv_number_bytes
from relay.backend.formats import BLOCK, FORMATS, Bytes, terms, to_floats
from relay.backend.interface import SEGMENT_POSITIONS, Floats
from relay.backend.kernels import byte_heads, maths, rounding
from relay.backend.kernels.delta_net import CHAINS, UNIT_EPSILON
from relay.backend.kernels.experts import TINY
from relay.backend.kernels.simd import LANES
from relay.backend.rotary import rotary
from relay.backend.tensors import read_floats, read_rows
from relay.backend.tiles import byte_attention
from relay.backend.weights import rotated_piece, unit_gains
from relay.model.checkpoint import Checkpoint
from relay.model.config import Config, DeltaNet, Experts, Rope

F32 = np.float32
LOG_TERMS = (
    *(7.0376836292e-2, -1.1514610310e-1, 1.1676998740e-1, -1.2420140846e-1, 1.4249322787e-1),
    *(-1.6668057665e-1, 2.0000714765e-1, -2.4999993993e-1, 3.3333331174e-1, -0.5),
)


def fma(a: ArrayLike, b: ArrayLike, c: ArrayLike) -> Floats:
    """`a * b + c`, rounded once. The exact product of two float32s fits a double, but the sum may not."""
    product, addend = np.asarray(a, F32).astype(np.float64) * np.asarray(b, F32), np.asarray(c, F32)
    total = product + addend
    error = (product - (total - (total - product))) + (addend - (total - product))
    # Rounding an inexact sum to an odd last bit keeps it from looking like a tie.
    nudged = np.nextafter(total, np.copysign(np.inf, error))
    return np.where((abs(error) > 0) & (total.view(np.int64) % 2 == 0), nudged, total).astype(F32)


def chain(a: Floats, b: Floats) -> Floats:
    """The sum of `a * b` over their first axis, as one chain of fused multiply-adds."""
    total = np.zeros(1, F32)
    for left, right in zip(a, b, strict=True):
        total = fma(left, right, total)
    return total


def lane_sum(a: Floats, b: Floats, count: int = LANES) -> Floats:
    """The sum of `a * b` over their last axis: a chain in each lane, then the upper lanes onto the lower."""
    padding = [(0, 0)] * (a.ndim - 1) + [(0, -a.shape[-1] % count)]
    lanes = chain(*(np.moveaxis(np.pad(x, padding).reshape(*x.shape[:-1], -1, count), -2, 0) for x in (a, b)))
    while lanes.shape[-1] > 1:
        lanes = np.add(*np.split(lanes, 2, -1))
    return lanes


@np.errstate(all="ignore")
def exp(x: Floats) -> Floats:
    whole = fma(x, maths.LOG2_E, maths.ROUNDER) - F32(maths.ROUNDER)
    r = fma(whole, -maths.LN2_LOW, fma(whole, -maths.LN2_HIGH, x))
    p = np.zeros_like(x)
    for term in (
        1.98756915e-4,
        1.3981999507e-3,
        8.3334519073e-3,
        4.1665795894e-2,
        0.16666665459,
        0.50000001201,
        1,
        1,
    ):
        p = fma(p, r, term)
    return np.where(x < -maths.EXP_RANGE, F32(0), np.ldexp(p, whole.astype(np.int32)))


def log(x: Floats) -> Floats:
    bits = x.view(np.int32) + (maths.ONE_BITS - maths.SQRT_HALF_BITS)
    whole, r = (bits >> 23) - 127, ((bits & 0x7FFFFF) + maths.SQRT_HALF_BITS).view(F32) - 1
    p = np.zeros_like(x)
    for term in LOG_TERMS:
        p = fma(p, r, term)
    return fma(whole, maths.LN2_HIGH, fma(whole, maths.LN2_LOW, fma(p * r, r, r)))


def sigmoid(x: Floats) -> Floats:
    return np.asarray(1 / (exp(np.minimum(0 - x, F32(maths.EXP_RANGE))) + 1), F32)


def product(x: Floats, kind: str, stored: Bytes) -> Floats:
    """`x @ weights.T`"""
    if kind not in FORMATS:
        return chain(x.T[:, :, None], to_floats(kind, stored).T)
    parts, (levels, scales) = FORMATS[kind].parts, terms(kind, stored)
    total = np.zeros((len(x), len(stored)), F32)
    for block, inputs in enumerate(np.split(x, x.shape[1] // BLOCK, 1)):
        scale = np.maximum(abs(inputs).max(1, keepdims=True), F32(1e-30)) / F32(127)
        whole = np.rint(inputs * (1 / scale)).astype(np.int32)
        counts = []
        for part, some in enumerate(np.split(whole, parts, 1), block * parts):
            counts.append((some @ levels[:, part].T, scales[:, part, 0]))
            counts += [(some.sum(1, keepdims=True), scales[:, part, 1])] if FORMATS[kind].has_minimum else []
        value = counts[0][0].astype(F32) * counts[0][1]
        for count, unit in counts[1:]:
            value = fma(count, unit, value)
        total = fma(value, scale, total)
    return total


def rotated_levels(x: Floats, *, of_weights: bool) -> tuple[NDArray[np.int32], Floats]:
    """One chunk of each row as `INT8`, and its scale."""
    x = np.pad(x, [(0, 0), (0, -x.shape[1] % 64)])
    piece = x.shape[1] & -x.shape[1]
    for apart in 2 ** np.arange(piece.bit_length() - 1):
        first, second = np.moveaxis(x.reshape(len(x), -1, 2, apart), 2, 0)
        x = np.stack([first + second, first - second], 2).reshape(x.shape)
    squares = (x * x).reshape(len(x), -1, 2, 2, 2, 2)  # The strand is the last axis but one.
    longest = np.sqrt(squares.sum(5).sum(3).sum(2).max((1, 2)))
    sizes = abs(x if of_weights else np.hstack([x, x[:, ::2] + x[:, 1::2]]))
    scale = np.maximum(sizes.max(1) / F32(127), longest / F32(196 if of_weights else 164))
    scale = np.maximum(scale, F32(1e-15))[:, None]
    return np.rint(x * (1 / scale)).astype(np.int32), scale / F32(piece if of_weights else 1)


def rotated_product(x: Floats, kind: str, stored: Bytes) -> Floats:
    """Likewise with both as `INT8`."""
    weights, total = to_floats(kind, stored), np.zeros((len(x), len(stored)), F32)
    for start in range(0, x.shape[1], 256):
        inputs, input_scales = rotated_levels(x[:, start : start + 256], of_weights=False)
        levels, scales = rotated_levels(weights[:, start : start + 256], of_weights=True)
        total = fma((inputs @ levels.T).astype(F32) * scales.T, input_scales, total)
    return total


def norm(x: Floats, gains: Floats, epsilon: float) -> Floats:
    scale = 1 / np.sqrt(lane_sum(x, x).astype(np.float64) / len(gains) + epsilon)
    return np.asarray(x * scale.astype(F32) * gains, F32)


def activate(x: Floats, name: str) -> Floats:
    if name == "gelu_tanh":
        exponent = fma(x * x, 0.044715, 1) * x * F32(-maths.GELU_SLOPE)
    else:
        exponent = x * F32(-maths.SWIGLU_SLOPE if name == "clamped" else -1)
    return x / (exp(np.minimum(exponent, F32(maths.EXP_RANGE))) + 1)


def rotate(x: Floats, config: Config, rope: Rope) -> Floats:
    """`[position, head, dimension]`"""
    rotary(config, rope).reach(len(x))
    cos, sin = rotary(config, rope).table[: len(x), :, None].swapaxes(0, 1)
    a, b, rest = np.split(x, [cos.shape[-1], 2 * cos.shape[-1]], -1)
    return np.concatenate([a * cos - b * sin, b * cos + a * sin, rest], -1)


def scale_for(size: Floats, top: int = rounding.TOP) -> Floats:
    return (size + F32(rounding.SMALLEST)) / F32(top)


def levels_of(x: Floats, scale: Floats) -> NDArray[np.int64]:
    return np.asarray(np.rint(x * (1 / scale)), np.int64)


def whole_scores(queries: Floats, keys: Floats) -> Floats:
    query_scales, key_scales = (scale_for(np.sqrt(lane_sum(each, each))) for each in (queries, keys))
    dots = np.einsum("hd,phd->hp", levels_of(queries, query_scales), levels_of(keys, key_scales))
    return np.asarray(dots.astype(F32) * key_scales[..., 0].T * query_scales, F32)


def whole_sums(weights: Floats, values: Floats) -> Floats:
    value_scales = scale_for(abs(values).max(-1, keepdims=True))
    scaled = weights * value_scales[..., 0].T
    unit = scale_for(lane_sum(scaled, np.ones_like(scaled)))
    return (
        np.asarray(np.einsum("hp,phd->hd", levels_of(scaled, unit), levels_of(values, value_scales)), F32)
        * unit
    )


def spread(x: Floats, piece: int) -> Floats:
    """The Hadamard transform of each `piece` of the last axis."""
    for apart in 2 ** np.arange(piece.bit_length() - 1):
        a, b = np.split(x.reshape(-1, 2 * apart), 2, 1)
        x = np.hstack([a + b, a - b]).reshape(x.shape)
    return x


def byte_scores(queries: Floats, keys: Floats) -> Floats:
    with_pairs = np.hstack([queries, queries[:, ::2] + queries[:, 1::2]])
    query_scales, key_scales = (
        scale_for(abs(each).max(-1, keepdims=True), byte_heads.TOP) for each in (with_pairs, keys)
    )
    dots = np.einsum("hd,phd->hp", levels_of(queries, query_scales), levels_of(keys, key_scales))
    return np.asarray(dots.astype(F32) * key_scales[..., 0].T * query_scales, F32)


def rough_exp(x: Floats) -> Floats:
    x, (a, b, c) = np.maximum(x, F32(byte_attention.LEAST_EXPONENT)), byte_attention.POWER_TERMS
    whole = fma(x, maths.LOG2_E, maths.ROUNDER + 127) - F32(maths.ROUNDER + 127)
    rest = fma(x, maths.LOG2_E, -whole)
    return np.ldexp(fma(fma(rest, a, b), rest, c), whole.astype(np.int32))


def byte_sums(exponents: Floats, values: Floats, first: int) -> tuple[Floats, Floats]:
    """The total weight and the weighted sum, of positions that start at `first`."""
    size, top = byte_attention.BLOCK_POSITIONS, byte_attention.LANE_TOP
    scales, edges = (
        scale_for(abs(values).max(-1, keepdims=True), byte_heads.TOP),
        (first % size, -(first + len(values)) % size),
    )
    weights, scaled = (
        np.pad(rough_exp(exponents) * each, [(0, 0), edges]) for each in (F32(1), scales[..., 0].T)
    )
    stored = np.pad(levels_of(values, scales), [edges, (0, 0), (0, 0)])
    total, sums = np.zeros((len(weights), LANES), F32), np.zeros(1, F32)
    for block in (slice(at, at + size) for at in range(0, len(stored), size)):
        total = total + sum(np.split(weights[:, block], size // LANES, 1))
        lanes = np.add(*np.split(sum(np.split(scaled[:, block], size // LANES, 1)), 2, 1))
        lanes = np.add(*np.split(np.asarray(lanes), 2, 1))
        bound = (lanes[:, ::2] + lanes[:, 1::2]).max(1, keepdims=True)
        inverse = F32(top) / (bound + F32(byte_attention.LEAST_BOUND))
        levels = (fma(scaled[:, block], inverse, maths.ROUNDER) - F32(maths.ROUNDER)).astype(np.int64)
        sums = fma(np.einsum("hp,phd->hd", levels, stored[block]), bound * F32(1 / top), sums)
    return lane_sum(total, np.ones_like(total)), sums


def attend(
    queries: Floats,
    keys: Floats,
    values: Floats,
    first: int,
    number_bytes: int,
    sinks: Floats | None = None,
    piece: int = 0,
    lacking: Floats | None = None,
) -> Floats:
    """The last position's queries `[head, dimension]`, over `[position, head, dimension]` from `first`.

    `lacking` is what each head's scores lack in each segment.
    """
    if number_bytes == 1:
        queries, keys, values = (spread(each, piece) for each in (queries, keys, values))
    is_whole, scored = number_bytes < 4, byte_scores if number_bytes == 1 else whole_scores
    scores = scored(queries, keys) if is_whole else chain(queries.T[:, :, None], keys.T)
    segment = SEGMENT_POSITIONS if is_whole else len(keys)
    top = total = sums = np.zeros(0, F32)
    for start in range(first - first % segment, len(keys), segment):
        seen = slice(max(start, first), start + segment)
        own_top = scores[:, seen].max(1, keepdims=True)
        if number_bytes == 1:
            own_total, own_sums = byte_sums(scores[:, seen] - own_top, values[seen], seen.start)
        else:
            weights = exp(scores[:, seen] - own_top)
            own_total = lane_sum(weights, np.ones_like(weights))
            own_sums = (
                whole_sums(weights, values[seen]) if is_whole else chain(weights.T[:, :, None], values[seen])
            )
        own_top = own_top if lacking is None else own_top + lacking[:, start // segment]
        if start <= first:
            top, total, sums = own_top, own_total, own_sums
            continue
        kept, added = exp(top - np.maximum(top, own_top)), exp(own_top - np.maximum(top, own_top))
        top, total, sums = (
            np.maximum(top, own_top),
            fma(own_total, added, total * kept),
            fma(own_sums, added, sums * kept),
        )
    if sinks is not None:
        total = total + exp(np.minimum(sinks[:, None] - top, F32(maths.EXP_RANGE)))
    return spread(sums, piece) / (total * F32(piece)) if number_bytes == 1 else sums / total


def recur(q: Floats, k: Floats, v: Floats, decay: Floats, beta: Floats) -> Floats:
    """The gated delta rule, over `[position, head, dimension]`."""
    state, outputs = np.zeros((*v.shape[1:], k.shape[-1]), F32), []
    for at in range(len(v)):
        change = (v[at, ..., None] - lane_sum(state, k[at, :, None], CHAINS) * decay[at]) * beta[at]
        state = fma(change, k[at, :, None], state * decay[at])
        outputs.append(lane_sum(state, q[at, :, None], CHAINS)[..., 0])
    return np.array(outputs)


def choose_experts(scores: Floats, experts: Experts) -> list[tuple[int, np.float32]]:
    """One row's, with their shares."""
    chosen = np.argsort(-scores, kind="stable")[: experts.used]
    weights = exp(scores - scores.max())
    counted = weights[chosen] if experts.normalised else np.r_[weights[chosen], np.delete(weights, chosen)]
    return list(zip(chosen.tolist(), weights[chosen] / counted.cumsum()[-1], strict=True))


def choose_corrected(scores: Floats, corrections: Floats, experts: Experts) -> list[tuple[int, np.float32]]:
    ranks = (sigmoid(scores) + corrections).reshape(experts.groups, -1)
    ranks[np.argsort(-np.sort(ranks)[:, -2:].sum(1), kind="stable")[experts.groups_used :]] = -np.inf
    chosen = np.argsort(-ranks.ravel(), kind="stable")[: experts.used]
    shares = sigmoid(scores)[chosen]
    total = np.r_[F32(TINY), shares].cumsum()[-1] if experts.normalised else F32(1)
    return list(zip(chosen.tolist(), shares / total * F32(experts.scale), strict=True))


def to_bfloat16(x: Floats) -> Floats:
    fraction, exponent = np.frexp(x)
    return np.asarray(np.ldexp(np.rint(fraction * 256) / 256, exponent), F32)


class Layer:
    """Takes the rows of one sequence, from position 0."""

    def __init__(self, checkpoint: Checkpoint, index: int) -> None:
        self._checkpoint, self._config, self._index = checkpoint, checkpoint.config, index

    def __call__(self, x: Floats) -> Floats:
        net = self._config.delta_net if self._config.is_recurrent(self._index) else None
        normed = self._norm("attn_norm", x)
        attention = self._latent_attention if self._config.latent else self._attention
        x = x + self._norm("post_attention_norm", self._delta_net(normed, net) if net else attention(normed))
        x = x + self._norm("post_ffw_norm", self._feed_forward(self._norm("ffn_norm", x)))
        return to_bfloat16(x) if is_16_bit(self._config) else x

    def _attention(self, x: Floats) -> Floats:
        config, window = self._config, self._config.window
        rope, reach = (
            (window.rope, window.positions)
            if window and self._index in window.layers
            else (config.rope, len(x))
        )
        q, k, v = (self._linear(f"attn_{name}", x).reshape(len(x), -1, config.head_width) for name in "qkv")
        q, k = self._norm("attn_q_norm", q), self._norm("attn_k_norm", k)
        if self._index not in config.unrotated_layers:
            q, k = rotate(q, config, rope), rotate(k, config, rope)
        gates = sigmoid(self._linear("attn_gate", x)) if config.gated_attention else F32(1)
        q, k, lacking = self._balanced(q, k, rope)
        return self._linear("attn_output", self._attend(q, k, v, reach, lacking).reshape(len(x), -1) * gates)

    def _balanced(self, q: Floats, k: Floats, rope: Rope) -> tuple[Floats, Floats, Floats | None]:
        """And what scores then lack, as `[position, head, segment, 1]`."""
        config, group = self._config, self._config.heads // self._config.key_heads
        if not has_factors(config):
            return q, k, None
        (factors, centres, _), lacking = balance_of(self._checkpoint, self._index), None
        if has_centres(config):
            starts = np.arange(len(k)) // SEGMENT_POSITIONS * SEGMENT_POSITIONS
            k = k - rotate(np.broadcast_to(centres, k.shape), config, rope)[starts]
            turns = rotary(config, rope).table[: len(k) : SEGMENT_POSITIONS]
            scaled = q * F32(1 / np.sqrt(config.score_divisor_squared or config.head_width))
            (a, b, _), (c, d, _) = (
                np.split(each, [turns.shape[2], 2 * turns.shape[2]], -1)
                for each in (scaled, centres.repeat(group, 0))
            )
            terms = np.concatenate([a * c + b * d, b * c - a * d], -1)[:, :, None]
            lacking = lane_sum(*np.broadcast_arrays(terms, turns.reshape(len(turns), -1)))
        return q / factors.repeat(group, 0), k * factors, lacking

    def _attend(self, q: Floats, k: Floats, v: Floats, reach: int, lacking: Floats | None = None) -> Floats:
        config, sinks = self._config, self._vector("attn_sinks.weight") if self._config.sinks else None
        size, piece = kv_number_bytes(config), rotated_piece(config)
        q = q * F32(1 / np.sqrt(config.score_divisor_squared or config.head_width) / (piece or 1))
        k, v = (each.repeat(config.heads // config.key_heads, 1) for each in (k, v))
        spans = (slice(max(0, stop - reach), stop) for stop in range(1, len(q) + 1))
        rows = zip(q, spans, [None] * len(q) if lacking is None else lacking, strict=True)
        return np.array(
            [
                attend(own, k[: at.stop], v[: at.stop], at.start, size, sinks, piece, lacks)
                for own, at, lacks in rows
            ]
        )

    def _latent_attention(self, x: Floats) -> Floats:
        config, rank = self._config, self._config.value_width

        def by_head(role: str, heads: Floats) -> Floats:
            return np.stack([self._linear(role, heads[:, at], at) for at in range(config.heads)], 1)

        def rotated(pairs: Floats) -> Floats:
            order = np.r_[0 : pairs.shape[-1] : 2, 1 : pairs.shape[-1] : 2]
            return rotate(pairs[..., order], config, config.rope)[..., order.argsort()]

        q = self._linear("attn_q_b", self._norm("attn_q_a_norm", self._linear("attn_q_a", x)))
        plain, turned = np.split(q.reshape(len(x), config.heads, -1), [rank - config.head_width], 2)
        latent, key = np.split(self._linear("attn_kv_a_mqa", x)[:, None], [rank], 2)
        gains = self._vector("attn_kv_a_norm.weight")
        latent = norm(latent, np.ones_like(gains), config.norm_epsilon)
        q = np.concatenate([by_head("attn_k_b", plain) * gains, rotated(turned)], 2)
        k = np.concatenate([latent, rotated(key)], 2)
        values = by_head("attn_v_b", self._attend(q, k, latent, len(x)) * gains)
        return self._linear("attn_output", values.reshape(len(x), -1))

    def _delta_net(self, x: Floats, net: DeltaNet) -> Floats:
        raw = np.pad(self._linear("attn_qkv", x), [(net.taps - 1, 0), (0, 0)])
        spans = np.array([raw[tap : tap + len(x)] for tap in range(net.taps)])
        qkv = activate(chain(spans, self._vector("ssm_conv1d.weight").reshape(-1, net.taps).T), "silu")
        qk, v = np.split(qkv, [-net.output_width], 1)
        heads = np.arange(net.value_heads)
        shared = heads % net.key_heads if net.tiled else heads // (net.value_heads // net.key_heads)
        q, k = (
            norm(each.reshape(len(x), -1, net.key_width), gains, UNIT_EPSILON / net.key_width)[:, shared]
            for each, gains in zip(np.split(qk, 2, 1), unit_gains(net), strict=True)
        )
        step = self._linear("ssm_alpha", x) + self._vector("ssm_dt.bias")
        decay = exp((np.maximum(step, 0) + log(exp(-abs(step)) + 1)) * self._vector("ssm_a"))
        beta = sigmoid(self._linear("ssm_beta", x))
        v = v.reshape(len(x), -1, net.value_width)
        mixed = self._norm("ssm_norm", recur(q, k, v, decay[..., None, None], beta[..., None, None]))
        return self._linear(
            "ssm_out", mixed.reshape(len(x), -1) * activate(self._linear("attn_gate", x), "silu")
        )

    def _feed_forward(self, x: Floats) -> Floats:
        if not (experts := self._config.experts_of(self._index)):
            return self._mlp(x, "", 0)
        outputs = [self._mlp(x, "_exps", expert) for expert in range(experts.count)]
        blended = np.zeros_like(x)
        for row, scores in enumerate(self._linear("ffn_gate_inp", x)):
            if experts.corrected:
                chosen = choose_corrected(scores, self._vector("exp_probs_b.bias"), experts)
            for expert, share in chosen if experts.corrected else choose_experts(scores, experts):
                blended[row] = fma(outputs[expert][row], share, blended[row])
        if not experts.shared_width:
            return blended
        shares = (
            1 if experts.corrected else sigmoid(lane_sum(x, self._vector("ffn_gate_inp_shexp.weight")[None]))
        )
        return fma(self._mlp(x, "_shexp", 0), shares, blended)

    def _mlp(self, x: Floats, suffix: str, expert: int) -> Floats:
        gates, values = (self._linear(f"ffn_{name}{suffix}", x, expert) for name in ("gate", "up"))
        if self._config.activation == "clamped":
            gates, values = (
                gates.clip(max=maths.SWIGLU_LIMIT),
                values.clip(-maths.SWIGLU_LIMIT, maths.SWIGLU_LIMIT) + 1,
            )
        return self._linear(f"ffn_down{suffix}", activate(gates, self._config.activation) * values, expert)

    def _linear(self, role: str, x: Floats, expert: int = 0) -> Floats:
        name, bias = f"blk.{self._index}.{role}.weight", f"blk.{self._index}.{role}.bias"
        tensor = self._checkpoint.tensors[name]
        own = slice(expert * tensor.shape[-2], (expert + 1) * tensor.shape[-2])
        multiply = rotated_product if tensor.rotated else product
        out = multiply(x, tensor.kind, read_rows(self._checkpoint, name)[own])
        return out + read_floats(self._checkpoint, bias)[own] if bias in self._checkpoint.tensors else out

    def _vector(self, name: str) -> Floats:
        return read_floats(self._checkpoint, f"blk.{self._index}.{name}")

    def _norm(self, role: str, x: Floats) -> Floats:
        """If the architecture has this one."""
        if (name := f"blk.{self._index}.{role}.weight") not in self._checkpoint.tensors:
            return x
        gains = read_floats(self._checkpoint, name)
        return norm(x.reshape(-1, len(gains)), gains, self._config.norm_epsilon).reshape(x.shape)
