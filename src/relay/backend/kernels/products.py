"""Matrix products, with weights of any stored type: rounds the inputs, and shares the tiles out to threads.

For quantized weights, each block of 32 inputs is rounded to int8 on a scale of its own. For `INT8`, each
chunk is rotated first. That looks at no other row, and a tile computes each output alone, so rows, tiles and
threads may be cut anywhere.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from relay.backend.formats import BLOCK, CHUNK, PANEL, Bytes
from relay.backend.interface import Floats, Ints
from relay.backend.kernels.jit import inline, inner, kernel
from relay.backend.kernels.maths import ROUNDER
from relay.backend.kernels.rowwise import row_threads
from relay.backend.kernels.simd import (
    LANES,
    Vector,
    address,
    call_tile,
    lane_numbers,
    load,
    low_bytes,
    max_lanes,
    maximum,
    splat,
    store,
    sum_lanes,
    to_bits,
    to_float,
)
from relay.backend.kernels.thread_pool import Tickets, for_each, take_ticket, take_tickets, together
from relay.backend.tiles.amx import MOST_ROWS
from relay.backend.tiles.compiler import CACHE_LINE_BYTES
from relay.backend.tiles.dots import MAX_INPUT, MAX_ROUGH_INPUT, MAX_ROUGH_SUM
from relay.backend.tiles.products import (
    FLOAT_CHUNK,
    HALF_OFFSET,
    HALF_STARTS,
    INPUT_BLOCK_BYTES,
    LEAST_PAIR_ROWS,
    OFFSET,
    RUN_ROWS,
    SCALE,
    START,
    SUM,
)

MATRIX = np.dtype(
    [
        (name, "i8")
        for name in (
            *("tile", "pair_tile", "tile_rows", "panels", "outputs", "panel_bytes"),
            *("quantized", "rough", "rounder", "rounded_bytes", "biases"),
        )
    ]
)
Matrices = NDArray[np.void]

ROUNDER_BITS = int(np.float32(ROUNDER).view(np.int32))
SMALLEST_TOP_BITS = int(np.float32(1e-30).view(np.int32))
CLAIMS, MAX_CLAIM_BYTES = 4, 2**21  # A thread claims this part of what is left of a stretch, up to that size.
# Below this many multiply-adds, waking threads costs more than it saves.
THREADED_PRODUCTS = 300_000
THREADED_ROTATIONS = 4_096  # In floats.
BAND_INPUTS = 600_000  # Rounded, they take half of a second-level cache of 1.25 MB.
FETCH_ROWS = 16  # Fetching a weight from memory takes about as long as using it on this many rows.


class Routes(NamedTuple):
    """Which rows meet which expert's matrix. A plain matrix is expert 0."""

    sources: Ints  # For each row of the output, its row of the input. Within a run they ascend.
    runs: Ints  # [run, (expert, start, stop)], over the output's rows. None is longer than `RUN_ROWS`.


class Inputs(NamedTuple):
    """In each form that a matrix may take them. One that none takes has no rows."""

    floats: Floats
    rounded: Bytes
    rotated: Bytes  # These are in the order of the output's rows.


@kernel
def routes_by_expert(starts: Ints) -> Routes:
    """Rows that are already in the order of their experts, and go from each start to the next."""
    runs, count = np.empty((len(starts) + starts[-1] // RUN_ROWS, 3), np.int32), 0
    for expert in range(len(starts) - 1):
        for start in range(starts[expert], starts[expert + 1], RUN_ROWS):
            runs[count, 0], runs[count, 1] = expert, start
            runs[count, 2] = min(start + RUN_ROWS, starts[expert + 1])
            count += 1
    sources = np.empty(starts[-1], np.int32)
    for row in range(len(sources)):
        sources[row] = row
    return Routes(sources, runs[:count])


@inline
def _in_second_pair() -> Vector:
    """For each input, one if it is in the second half of its word."""
    return lane_numbers() >> 1 & 1


@inline
def _rough_scale(x: Floats, at: int, largest: np.float32) -> np.float32:
    """It bounds each input, and the sums of the magnitudes of the block's first pairs and of its second."""
    low, high = load(x, at, LANES), load(x, at + LANES, LANES)
    sizes = maximum(low, 0.0 - low) + maximum(high, 0.0 - high)
    second = sizes * to_float(_in_second_pair())
    larger_sum = max(sum_lanes(sizes - second), sum_lanes(second))
    return np.float32(max(largest / MAX_ROUGH_INPUT, larger_sum / MAX_ROUGH_SUM))


@for_each
def _quantize(row: int, x: Floats, is_rough: bool, out: Bytes) -> None:
    """Into `[chunk, row, its blocks]`, the order in which a tile reads them."""
    for start in range(0, x.shape[1], BLOCK):
        at = row * x.shape[1] + start
        to = (start // CHUNK * len(x) + row) * out.shape[2] + start % CHUNK // BLOCK * INPUT_BLOCK_BYTES
        # Compared as integers, a NaN is the largest. So it gets into the scale, and is not lost.
        top = max_lanes(maximum(to_bits(load(x, at, BLOCK)) & 0x7FFFFFFF, SMALLEST_TOP_BITS))
        largest = np.int32(top).view(np.float32)
        scale = _rough_scale(x, at, largest) if is_rough else largest / np.float32(MAX_INPUT)
        inverse, total, halves = np.float32(1) / scale, 0, to_bits(splat(0.0, LANES))
        for half in range(2):
            whole = to_bits(load(x, at + half * LANES, LANES) * inverse + ROUNDER) - ROUNDER_BITS
            store(out, to + half * LANES, low_bytes(whole))
            store(out, to + HALF_STARTS + 4 * half, np.int32(-HALF_OFFSET * sum_lanes(whole)))
            total, halves = total + sum_lanes(whole), halves + whole
        if is_rough:
            second_pairs = sum_lanes(halves * _in_second_pair())
            store(out, to + START, np.int16(second_pairs - total))
            store(out, to + START + 2, np.int16(-second_pairs))
        else:
            store(out, to + START, np.int32(-OFFSET * total))
        store(out, to + SCALE, scale)
        store(out, to + SUM, np.float32(total))


@kernel
def _by_chunk(x: Floats, rows: int, size_bytes: int) -> Bytes:
    """`[chunk, row, its bytes]`. AMX reads whole tiles of rows, so there is room for one after the last."""
    chunks = -(-x.shape[1] // CHUNK)
    memory = np.empty((chunks * rows + MOST_ROWS * (rows > 0)) * size_bytes, np.uint8)
    return memory[: chunks * rows * size_bytes].reshape(chunks, rows, size_bytes)


@for_each
def _rotate(row: int, rounder: int, x: Floats, sources: Ints, out: Bytes) -> None:
    source = address(x, sources[row] * x.shape[1])
    call_tile(rounder, (source, x.shape[1], address(out, row * out.shape[2]), out.strides[0]))


@kernel
def rotate(rounder: int, rounded_bytes: int, x: Floats, sources: Ints, threads: int) -> Bytes:
    out = _by_chunk(x, len(sources), rounded_bytes)
    _rotate(
        threads if len(sources) * x.shape[1] >= THREADED_ROTATIONS else 1,
        len(sources),
        (rounder, x, sources, out),
    )
    return out


@inner
def _count_panels(matrices: Matrices) -> int:
    count = 0
    for index in range(len(matrices)):
        count += -(-matrices[index]["outputs"] // PANEL)
    return count


@inner
def _find_panel(matrices: Matrices, expert: int, panel: int) -> tuple[int, int, int, int]:
    """Its matrix, that matrix's first column of the output, its place in that matrix, and its address."""
    index = column = 0
    while panel * PANEL >= matrices[index]["outputs"]:
        panel -= -(-matrices[index]["outputs"] // PANEL)
        column += matrices[index]["outputs"]
        index += 1
    matrix = matrices[index]
    before = expert * -(-matrix["outputs"] // PANEL) + panel
    return index, column, panel, matrix["panels"] + before * matrix["panel_bytes"]


@inline
def _multiply_panel(
    matrices: Matrices,
    given: Inputs,
    routes: Routes,
    run: int,
    numbers: range,
    out: Floats,
    spill: Floats,
) -> int:
    """The first of these panels, or the first two. Returns how many."""
    index, column, panel, weights = _find_panel(matrices, routes.runs[run, 0], numbers.start)
    matrix, start, stop = matrices[index], routes.runs[run, 1], routes.runs[run, 2]
    x, rounded, rotated = given
    inputs = address(x, 0), x.strides[0], FLOAT_CHUNK * x.strides[1]
    if matrix["quantized"]:
        inputs = address(rounded, 0), rounded.strides[1], rounded.strides[0]
    if matrix["rounder"]:
        inputs = address(rotated, start * rotated.shape[2]), rotated.strides[1], rotated.strides[0]
    # A tile writes whole panels. A matrix's last one may not fit, and then goes by way of `spill`.
    room = (matrix["outputs"] if index + 1 < len(matrices) else out.shape[1] - column) - panel * PANEL
    column += panel * PANEL
    before = (weights - matrix["panels"]) // matrix["panel_bytes"] if matrix["biases"] else 0
    biases, count = matrix["biases"] + before * PANEL * 4, stop - start
    target, at = (out, start * out.shape[1] + column) if room >= PANEL else (spill, 0)
    rows = address(routes.sources, start), count, address(target, at), target.strides[0]
    has_two = len(numbers) > 1 and (panel + 2) * PANEL <= matrix["outputs"]
    is_pair = has_two and matrix["pair_tile"] != 0 and count >= LEAST_PAIR_ROWS
    call_tile(
        matrix["pair_tile"] if is_pair else matrix["tile"], (weights, x.shape[1], *inputs, *rows, biases)
    )
    for spilled in range(count * room if room < PANEL else 0):
        out[start + spilled // room, column + spilled % room] = spill[spilled // room, spilled % room]
    return 2 if is_pair else 1


@inner
def _multiply_claim(
    matrices: Matrices, given: Inputs, routes: Routes, band: int, tickets: range, out: Floats, spill: Floats
) -> None:
    panels, ticket = _count_panels(matrices), tickets.start
    while ticket < tickets.stop:
        own, first = ticket // panels * band, ticket % panels
        stop = min(first + 2, first + tickets.stop - ticket, panels)
        for run in range(own, min(own + band, len(routes.runs))):
            panel = first
            while panel < stop:
                panel += _multiply_panel(matrices, given, routes, run, range(panel, stop), out, spill)
        ticket += stop - first


@together
def _multiply_tasks(
    matrices: Matrices, given: Inputs, routes: Routes, band: int, out: Floats, counters: Tickets
) -> None:
    """A ticket is one panel for a band of runs. They are cut into a stretch for each thread, with a counter.

    So a thread reads one unbroken stream of weights, until it has finished and helps with the others.
    """
    spill, panels = np.empty((RUN_ROWS, PANEL), np.float32), _count_panels(matrices)
    total, longest = panels * -(-len(routes.runs) // band), MAX_CLAIM_BYTES // matrices[0]["panel_bytes"]
    stretches, least = len(counters) - 1, 1 + (matrices[0]["pair_tile"] != 0 and len(out) >= LEAST_PAIR_ROWS)
    arrival = take_ticket(counters[stretches])
    for turn in range(arrival, arrival + stretches):
        stretch = turn % stretches
        start, stop = total * stretch // stretches, total * (stretch + 1) // stretches
        reached = start + counters[stretch, 0]
        while reached < stop:
            count = max(1, min(longest, (stop - reached) // CLAIMS) // least) * least
            first = start + take_tickets(counters[stretch], count)
            reached = min(first + count, stop)
            _multiply_claim(matrices, given, routes, band, range(first, reached), out, spill)


@inner
def _band(matrices: Matrices, x: Floats, routes: Routes) -> int:
    """How many runs meet a panel while it is in the cache. Their inputs must stay there too."""
    if not matrices[0]["rounder"] or not len(routes.runs) or routes.runs[0, 0] != routes.runs[-1, 0]:
        return 1
    bands = -(-len(routes.runs) // max(1, BAND_INPUTS // (RUN_ROWS * x.shape[1])))
    return int(-(-len(routes.runs) // bands))


@kernel
def multiply(matrices: Matrices, x: Floats, routes: Routes, out: Floats, threads: int) -> None:
    """Each row of `out` gets its source's products with all the matrices, side by side.

    They share its rounding, so either all the quantized ones are rough or none is.
    """
    quantized, rough, rounder, rounded_bytes = False, False, 0, 0
    for index in range(len(matrices)):
        quantized |= matrices[index]["quantized"] != 0
        rough |= matrices[index]["rough"] != 0
        if matrices[index]["rounder"]:
            rounder, rounded_bytes = matrices[index]["rounder"], matrices[index]["rounded_bytes"]
    rounded = _by_chunk(x, len(x) * quantized, CHUNK // BLOCK * INPUT_BLOCK_BYTES)
    if quantized:
        _quantize(row_threads(x, threads), len(x), (x, rough, rounded))
    rotated = rotate(rounder, rounded_bytes, x, routes.sources, threads) if rounder else rounded[:0]
    products = (len(out) + FETCH_ROWS * len(routes.runs)) * x.shape[1] * out.shape[1]
    threads = threads if products >= THREADED_PRODUCTS else 1
    counters = np.zeros((threads + 1, CACHE_LINE_BYTES // 8), np.int64)
    _multiply_tasks(
        threads, (matrices, Inputs(x, rounded, rotated), routes, _band(matrices, x, routes), out, counters)
    )


@kernel
def plain_routes(rows: int) -> Routes:
    starts = np.zeros(2, np.int32)
    starts[1] = rows
    return routes_by_expert(starts)


@kernel
def multiply_plain(matrices: Matrices, x: Floats, out: Floats, threads: int) -> None:
    multiply(matrices, x, plain_routes(len(x)), out, threads)
