"""Writes GGUF files of real shapes, with a drafter whose hit rate is planted in its weights.

    python -m experiments.large_models.planted llama-8b LLAMA_CPP/models 8b.gguf
    python -m experiments.large_models.planted llama-8b LLAMA_CPP/models head.gguf --drafter eagle3

They say what a hit rate buys, and never what a trained drafter's is. llama.cpp runs them too. One model
serves all its drafters. Qwen3.6's holds an MTP head as well, and `--drafter mtp` writes another head alone.

The model is a random trigram model. A few narrow *lanes* of its rows are planted: one attention head copies
the previous token's code into a lane, and the output matrix reads that and the token's own. All else is
random, and costs what it would, but changes a row very little, since the embedding is so large. A drafter
computes the same with an error of its own, which sets its hit rate. A head can learn of the previous token
only from the state that it is given. The first 32,000 tokens are drawn 97% of the time.
"""

import argparse
import functools
from collections.abc import Iterator
from pathlib import Path

import gguf
import numpy as np
from gguf import GGMLQuantizationType as Type

from experiments.large_models import random_gguf
from experiments.large_models.random_gguf import SHAPES, Shape, Tensor

LANE = 64
# The lanes, by their first columns. The output matrix reads TOKEN, PREVIOUS and CONSTANT. COPY repeats TOKEN,
# and stays true where a drafter adds its ERROR to that. A head adds STEP to DRIFT at each level, and errs by
# that too.
TOKEN, PREVIOUS, CONSTANT, COPY, ERROR, DRIFT, STEP = 0, 64, 128, 192, 256, 320, 512
SIZE = 512.0  # Of the embedding. A random layer adds one or two.
COPYING_LAYER = 3
LOGIT_DEVIATION, TEMPERATURE = 6.0, 0.8
COMMON_TOKENS, RARE_SHARE = 32000, 0.03
SHARPNESS = 32.0  # What each rotary pair adds to the score of the position that a planted head attends to.
SIBLING = Shape("llama", "llama-bpe", 16, 2048, 8192, 32, 8, 131072, 5e5, 64)

Planted = dict[str, np.ndarray]  # A matrix's first rows and columns. The rest are zeros.


def error_for(hit_rate: float, vocabulary: int, listed: int) -> float:
    """The ERROR, as a share of TOKEN, that gives this hit rate to a drafter of the first `listed` tokens."""
    (tokens, scores, errors), (low, high) = _trials(vocabulary), (0.0, 2.0)
    for _ in range(12):
        error = (low + high) / 2
        hits = np.where(tokens < listed, scores + error * errors, -np.inf).argmax(1) == scores.argmax(1)
        low, high = (error, high) if hits.mean() > hit_rate else (low, error)
    return round(low, 3)


@functools.cache
def _trials(vocabulary: int) -> list[np.ndarray]:
    """For random codes: the best tokens under sampling noise, their scores, and what a whole ERROR adds."""
    rng, matrix, trials = np.random.default_rng(0), output_matrix(vocabulary, vocabulary), []
    for _ in range(40):
        codes = (rng.integers(2, size=(100, CONSTANT + LANE)) * 2 - 1).astype(np.float32)
        logits = codes[:, :CONSTANT] @ matrix[:, :CONSTANT].T + matrix[:, CONSTANT]
        scores = logits - TEMPERATURE * np.log(rng.standard_exponential(logits.shape, np.float32) + 1e-12)
        tokens = np.argpartition(scores, -200)[:, -200:]
        errors = (matrix[tokens, :LANE] * codes[:, None, CONSTANT:]).sum(2)
        trials.append((tokens, np.take_along_axis(scores, tokens, 1), errors))
    return list(map(np.vstack, zip(*trials, strict=True)))


def head_inputs(hit_rate: float, loss: float, vocabulary: int, listed: int) -> tuple[np.ndarray, np.ndarray]:
    """A head's planted lanes, as linear maps of the token's embedding and of the state before it."""
    of_token, of_state = np.zeros((2, STEP + LANE, STEP + LANE), np.float32)
    if not hit_rate:  # It is as sure as any, and always wrong.
        return link(link(link(of_token, TOKEN, ERROR), PREVIOUS, STEP), COPY, COPY), of_state
    error = error_for(hit_rate, vocabulary, listed)
    # Errors add in squares. This is exact at the first level and the fifth.
    step = (
        np.sqrt((error_for(hit_rate * (1 - loss) ** 4, vocabulary, listed) ** 2 - error**2) / 4)
        if loss
        else 0
    )
    link(link(link(link(of_token, TOKEN, TOKEN), TOKEN, ERROR, error), COPY, COPY), DRIFT, STEP, step)
    link(link(link(of_state, PREVIOUS, COPY), TOKEN, DRIFT), DRIFT, DRIFT)
    return of_token, of_state


def link(matrix: np.ndarray, output: int, source: int, weight: float = 1) -> np.ndarray:
    matrix[output + np.arange(LANE), source + np.arange(LANE)] += weight
    return matrix


def looking_back(shape: Shape, distance: int, heads: int = 1) -> Planted:
    """Queries and keys that make the first head of the first `heads` groups attend this far back."""
    pairs = shape.head_width // (8 if shape.is_hybrid else 2)
    angles = distance * shape.rope_theta ** (-np.arange(pairs) / pairs)
    firsts, seconds = (
        (np.arange(pairs), np.arange(pairs) + pairs)
        if shape.is_hybrid
        else np.arange(2 * pairs).reshape(-1, 2).T
    )
    size, group = np.sqrt(SHARPNESS * np.sqrt(shape.head_width)), shape.heads // shape.key_heads
    queries = np.zeros((heads, group * shape.head_width, CONSTANT + LANE), np.float32)
    keys = np.zeros((heads, shape.head_width, CONSTANT + LANE), np.float32)
    queries[:, firsts, CONSTANT] = size
    keys[:, firsts, CONSTANT], keys[:, seconds, CONSTANT] = size * np.cos(angles), size * np.sin(angles)
    for matrix in (queries, keys):  # The mean of the whole lane is the same in every row, to a thousandth.
        matrix[..., CONSTANT:] = matrix[..., CONSTANT, None] / LANE
    gains = np.full(shape.head_width, size * np.sqrt(pairs / shape.head_width), np.float32)
    planted = {"attn_q": np.vstack(queries), "attn_k": np.vstack(keys)}
    return planted | {"attn_q_norm": gains, "attn_k_norm": gains}


def copying_layer(shape: Shape) -> Planted:
    gate, size = 0.5 if shape.is_hybrid else 1, SIZE * np.sqrt(1 - 2 * LANE / shape.width)
    planted = looking_back(shape, 1) | {
        "attn_v": link(np.zeros((LANE, COPY + LANE), np.float32), 0, COPY),
        "attn_output": link(np.zeros((PREVIOUS + LANE, LANE), np.float32), PREVIOUS, 0, size / gate),
    }
    return {f"blk.{COPYING_LAYER}.{name}": matrix for name, matrix in planted.items()}


def embedding(width: int, vocabulary: int, error: float = 0) -> Iterator[np.ndarray]:
    """In pieces. Models of any width have the same lanes."""
    lanes, others = np.random.default_rng(1), np.random.default_rng(2)
    for start in range(0, vocabulary, 4096):
        count = min(4096, vocabulary - start)
        parts = (
            lanes.integers(2, size=(count, 1024), dtype=np.int8),
            others.integers(2, size=(count, width - 1024), dtype=np.int8),
        )
        rows = (np.hstack(parts) * 2 - 1).astype(np.float32)
        token, previous, constant, copy, wrong, drift = (
            rows[:, at : at + LANE] for at in (TOKEN, PREVIOUS, CONSTANT, COPY, ERROR, DRIFT)
        )
        copy[:], constant[:], previous[:], drift[:] = token, 1, 0, 0
        token[:] = wrong if np.isinf(error) else (token + error * wrong)
        if np.isinf(error):
            copy[:] = rows[:, STEP : STEP + LANE]
        yield SIZE * rows


def output_matrix(vocabulary: int, rows: int) -> np.ndarray:
    matrix = np.zeros((rows, CONSTANT + 1), np.float32)
    matrix[:, :CONSTANT] = np.random.default_rng(3).standard_normal((rows, CONSTANT), np.float32)
    matrix *= LOGIT_DEVIATION / np.sqrt(CONSTANT)
    if (
        vocabulary > COMMON_TOKENS
    ):  # The largest of many logits has a Gumbel distribution, of about this scale.
        odds = (vocabulary - COMMON_TOKENS) / COMMON_TOKENS * (1 - RARE_SHARE) / RARE_SHARE
        matrix[COMMON_TOKENS:, CONSTANT] = (
            -np.log(odds) * LOGIT_DEVIATION / np.sqrt(2 * np.log(COMMON_TOKENS))
        )
    return matrix


def mtp_head(shape: Shape, vocabulary: int, hit_rate: float, loss: float) -> tuple[list[Tensor], Planted]:
    width, block = shape.width, f"blk.{shape.layers}"
    layer = *random_gguf.attention_tensors(shape, Type.Q6_K), *random_gguf.mlp_tensors(shape, Type.Q6_K)
    norms = (Tensor(f"nextn.{name}", Type.F32, (width,)) for name in ("enorm", "hnorm", "shared_head_norm"))
    tensors = (*layer, Tensor("nextn.eh_proj", Type.Q4_K, (width, 2 * width)), *norms)
    (of_token, of_state), fuse = (
        head_inputs(hit_rate, loss, vocabulary, vocabulary),
        np.eye(width, 2 * width, dtype=np.float32),
    )
    for lane in (TOKEN, PREVIOUS, COPY, DRIFT):
        fuse[lane : lane + LANE] = 0
    fuse[: len(of_token), : len(of_token)] += of_token
    # Each is normed, and an embedding has one more empty lane than a state has.
    fuse[: len(of_state), width : width + len(of_state)] += of_state * np.sqrt(
        (width - LANE) / (width - 2 * LANE)
    )
    return [each._replace(name=f"{block}.{each.name}") for each in tensors], {
        f"{block}.nextn.eh_proj": SIZE * fuse
    }


def eagle3_head(shape: Shape, vocabulary: int, hit_rate: float, loss: float) -> tuple[list[Tensor], Planted]:
    """The state is the residual, so attention to the row itself swaps the old lanes for the new."""
    width, lanes, listed = shape.width, (TOKEN, PREVIOUS, COPY, DRIFT), min(vocabulary, COMMON_TOKENS)
    layer = [*random_gguf.attention_tensors(shape, Type.Q6_K), *random_gguf.mlp_tensors(shape, Type.Q6_K)]
    layer[1:4] = [each._replace(shape=(each.shape[0], 2 * width)) for each in layer[1:4]]
    tensors = [
        each._replace(name=f"blk.0.{each.name}")
        for each in (*layer, Tensor("attn_norm_2", Type.F32, (width,)))
    ]
    tensors += [Tensor("fc", Type.Q4_K, (width, 3 * width)), Tensor("output_norm", Type.F32, (width,))]
    tensors += [Tensor("output", Type.Q6_K, (listed, width)), Tensor("d2t", Type.I64, (listed,))]
    of_token, of_state = head_inputs(hit_rate, loss, vocabulary, listed)
    values = np.zeros((len(lanes) * LANE, 2 * width), np.float32)
    out = np.zeros((DRIFT + LANE, shape.heads * shape.head_width), np.float32)
    for index, lane in enumerate(lanes):
        own, at = values[index * LANE : (index + 1) * LANE], slice(lane, lane + LANE)
        own[:, : len(of_token)] = of_token[at] * np.sqrt(1 - 2 * LANE / width)
        own[:, width : width + len(of_state)] = link(of_state, lane, lane, -1)[at] * np.sqrt(1 - LANE / width)
        head, offset = divmod(index * LANE, shape.head_width)
        link(out, lane, head * shape.heads // shape.key_heads * shape.head_width + offset, SIZE)
    fuse = np.hstack([np.eye(width, dtype=np.float32) * share for share in (0, 0.5, 0.5)])
    attention = looking_back(shape, 0, len(values) // shape.head_width) | {
        "attn_v": values,
        "attn_output": out,
    }
    ends = {"fc": fuse, "output": output_matrix(vocabulary, listed), "d2t": np.arange(listed, dtype=np.int64)}
    return tensors, {f"blk.0.{name}": matrix for name, matrix in attention.items()} | ends


def quantize(kind: Type, blocks: np.ndarray) -> np.ndarray:
    """Rows of 256 weights, as Q4_K or Q6_K. Zero stays zero. `gguf` can only decode these types."""
    group, top, most = (32, 7, 63) if kind == Type.Q4_K else (16, 31, 127)
    groups = blocks.reshape(len(blocks), -1, group)
    steps = abs(groups).max(2) / top
    unit = np.maximum(steps.max(1, keepdims=True) / most, 1e-7).astype(np.float16)
    scales = np.clip(np.rint(steps / unit), 1, most).astype(np.uint8)
    levels = np.clip(np.rint(groups / (scales * unit.astype(np.float32))[..., None]), -top, top) + top + 1
    levels = levels.astype(np.uint8)
    if kind == Type.Q4_K:  # Each sub-block's minimum is eight of its steps.
        first = scales[:, :4] | scales[:, 4:] >> 4 << 6
        packed = (levels[:, ::2] | levels[:, 1::2] << 4).reshape(len(blocks), -1)
        return np.hstack(
            [unit.view(np.uint8), (8 * unit).view(np.uint8), first, first, scales[:, 4:] % 16 * 17, packed]
        )
    quarters = levels.reshape(len(blocks), 2, 4, 32)
    low = (quarters[:, :, :2] % 16 | quarters[:, :, 2:] % 16 << 4).reshape(len(blocks), -1)
    high = sum(quarters[:, :, at] >> 4 << 2 * at for at in range(4)).reshape(len(blocks), -1)
    return np.hstack([low, high, scales, unit.view(np.uint8)])


def stored(tensor: Tensor, planted: np.ndarray) -> np.ndarray:
    if tensor.type in (Type.F32, Type.I64):
        return planted
    corner = np.pad(planted, [(0, 0), (0, -planted.shape[1] % 256)])
    blocks = np.zeros((tensor.shape[0], tensor.shape[1] // 256, tensor.block_bytes), np.uint8)
    encoded = quantize(tensor.type, corner.reshape(-1, 256))
    blocks[: len(corner), : corner.shape[1] // 256] = encoded.reshape(len(corner), -1, tensor.block_bytes)
    return blocks


def write(
    shape: Shape, vocabularies: Path, out: Path, drafter: str | None, hit_rate: float, loss: float
) -> None:
    shape = SIBLING._replace(layers=min(shape.layers, SIBLING.layers)) if drafter == "sibling" else shape
    writer = gguf.GGUFWriter(out, "eagle3" if drafter == "eagle3" else shape.architecture)
    vocabulary = random_gguf.add_tokenizer(writer, shape, vocabularies)
    if drafter == "eagle3":
        random_gguf.describe(writer, shape._replace(layers=1))
        writer.add_array("eagle3.target_layers", [2, shape.layers // 2, shape.layers - 3])
        writer.add_uint32("eagle3.target_hidden_size", shape.width)
        tensors, planted = eagle3_head(shape, vocabulary, hit_rate, loss)
    else:
        random_gguf.describe(writer, shape._replace(layers=shape.layers + shape.is_hybrid))
        tensors = [
            each
            for each in random_gguf.q4_k_m_tensors(shape, vocabulary)
            if drafter != "mtp" or "blk." not in each.name
        ]
        planted = copying_layer(shape) | {"output": output_matrix(vocabulary, vocabulary)}
    if shape.is_hybrid:
        writer.add_nextn_predict_layers(1)
        head, more = mtp_head(shape, vocabulary, hit_rate, loss)
        tensors, planted = tensors + head, planted | more
    error = (
        (error_for(hit_rate, vocabulary, vocabulary) if hit_rate else np.inf) if drafter == "sibling" else 0
    )

    def contents(tensor: Tensor, rng: np.random.Generator) -> np.ndarray:
        if tensor.name == "token_embd":
            pieces = embedding(shape.width, vocabulary, error)
            return np.vstack([quantize(tensor.type, piece.reshape(-1, 256)) for piece in pieces])
        return (
            stored(tensor, planted[tensor.name]) if tensor.name in planted else random_gguf.draw(tensor, rng)
        )

    random_gguf.write_tensors(writer, tensors, contents)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("vocabularies", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument(
        "--drafter", choices=("eagle3", "mtp", "sibling"), help="Write this, and not the model."
    )
    parser.add_argument("--hit-rate", type=float, default=0.75, help=f"At a temperature of {TEMPERATURE}.")
    parser.add_argument(
        "--loss", type=float, default=0, help="The share of a head's that is lost at each level."
    )
    parser.add_argument("--layers", type=int, help="Fewer than the real model's, for a quick trial.")
    chosen = parser.parse_args()
    shape = SHAPES[chosen.shape]
    shape = shape._replace(layers=chosen.layers or shape.layers)
    write(shape, chosen.vocabularies, chosen.out, chosen.drafter, chosen.hit_rate, chosen.loss)


if __name__ == "__main__":
    main()
