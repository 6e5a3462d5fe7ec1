"""Intel's AMX: eight registers, each of 16 rows of 64 bytes, and an instruction that multiplies two of them.

No machine that runs the tests need have it: they emulate `Amx`. `matrix.tile_for` checks the real one.
"""

import ctypes
import sys
from collections.abc import Callable

from llvmlite import ir

from relay.backend.tiles.compiler import I8, I64, Code, Processor, Value, Vector, compile_tile
from relay.backend.tiles.products import Call, Tile, add_biases

ROWS, ROW_BYTES = 16, 64
MOST_ROWS = 2 * ROWS  # A tile may read this many rows of inputs at once, however few are left.
_ARCH_PRCTL, _REQUEST_PERMISSION, _TILE_DATA = 158, 0x1023, 18


class Amx:
    """Emits the instructions. Registers are named by number."""

    def __init__(self, code: Code, shapes: list[tuple[int, int]]) -> None:
        """`shapes` has each register's rows, and the bytes in one."""
        self._code, config = code, [1] + [0] * 63
        for register, (rows, row_bytes) in enumerate(shapes):
            config[16 + 2 * register], config[48 + register] = row_bytes, rows
        memory = code.buffer(len(config))
        code.write(memory, 0, Vector(I8, len(config))(config))
        self._emit("ldtilecfg", memory)

    def load(self, register: int, pointer: Value, row_bytes: int, *, once: bool = False) -> None:
        """What is read only `once` should displace nothing from the first-level cache."""
        self._emit("tileloaddt164" if once else "tileloadd64", I8(register), pointer, I64(row_bytes))

    def store(self, register: int, pointer: Value, row_bytes: int) -> None:
        self._emit("tilestored64", I8(register), pointer, I64(row_bytes))

    def zero(self, register: int) -> None:
        self._emit("tilezero", I8(register))

    def dot(self, sums: int, inputs: int, levels: int, *, signed_levels: bool = False) -> None:
        """Each row of signed `inputs`, times each column of words of `levels`."""
        self._emit("tdpbssd" if signed_levels else "tdpbsud", I8(sums), I8(inputs), I8(levels))

    def release(self) -> None:
        self._emit("tilerelease")

    def _emit(self, name: str, *arguments: Value) -> None:
        self._code.intrinsic(f"x86.{name}", ir.VoidType(), *arguments)


def _granted(processor: Processor) -> type[Amx] | None:
    """Linux kills a process that uses AMX without having asked, and may refuse."""
    if processor.amx or not processor.has("amx-int8") or sys.platform != "linux":
        return processor.amx  # type: ignore[no-any-return]
    return Amx if ctypes.CDLL(None).syscall(_ARCH_PRCTL, _REQUEST_PERMISSION, _TILE_DATA) == 0 else None


def amx_tile(
    multiply: Callable[[Code, type[Amx], Call], None],
    takes: Callable[[Code, Call], Value],
    plain: Tile,
    processor: Processor,
) -> Tile | None:
    """One that leaves any call but those that it `takes` to the `plain` one. None if AMX may not be used."""
    if not (amx := _granted(processor)):
        return None

    def emit(code: Code, *arguments: Value) -> None:
        call = Call(*arguments)
        with code.if_else(takes(code, call)) as (taken, left):
            with taken:
                multiply(code, amx, call)
                add_biases(code, call)
            with left:
                code.call(code.inttoptr(I64(plain.address), code.function.ftype.as_pointer()), arguments)

    # It has no key, since it holds an address of this process.
    return plain._replace(address=compile_tile(emit, len(Call._fields), processor, key=None))
