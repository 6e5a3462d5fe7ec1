"""AMX's instructions in plain LLVM IR, so that its tiles are tested on any processor."""

from relay.backend.tiles.amx import ROW_BYTES, ROWS, Amx
from relay.backend.tiles.compiler import I8, I32, Vector


class EmulatedAmx(Amx):
    def __init__(self, code, shapes):
        assert len(shapes) == 8 and all(rows <= ROWS and size <= ROW_BYTES for rows, size in shapes)
        self._code, self._shapes = code, shapes
        self._registers = [code.buffer(ROWS * ROW_BYTES) for _ in shapes]

    def _copy(self, register, source, target):
        (rows, size), code = self._shapes[register], self._code
        with code.loop(0, rows) as row:
            line = code.read(code.step(source[0], row, source[1]), 0, Vector(I8, size))
            code.write(code.step(target[0], row, target[1]), 0, line)

    def load(self, register, pointer, row_bytes, *, once=False):
        self._copy(register, (pointer, row_bytes), (self._registers[register], ROW_BYTES))

    def store(self, register, pointer, row_bytes):
        self._copy(register, (self._registers[register], ROW_BYTES), (pointer, row_bytes))

    def zero(self, register):
        with self._code.loop(0, ROWS * ROW_BYTES, ROW_BYTES) as at:
            self._code.write(self._code.step(self._registers[register], at), 0, Vector(I8, ROW_BYTES)(0))

    def dot(self, sums, inputs, levels, *, signed_levels=False):
        code, ints, (words, size) = self._code, Vector(I32, 16), self._shapes[levels]
        # The processor would fault at any other shapes, or if two of the registers were the same.
        assert self._shapes[sums] == (self._shapes[inputs][0], size) == (ROWS, ROW_BYTES)
        assert self._shapes[inputs][1] == 4 * words and len({sums, inputs, levels}) == 3
        with code.loop(0, ROWS) as row, code.loop(0, 4 * words) as at:
            factor = code.read(code.step(code.step(self._registers[inputs], row, ROW_BYTES), at), 0, I8)
            word = code.read(
                code.step(self._registers[levels], code.lshr(at, at.type(2)), ROW_BYTES), 0, ints
            )
            shift = code.trunc(code.mul(code.and_(at, at.type(3)), at.type(8)), I32)
            level = code.and_(code.lshr(word, code.splat(shift, 16)), ints(255))
            if signed_levels:
                level = code.ashr(code.shl(level, ints(24)), ints(24))
            total = code.step(self._registers[sums], row, ROW_BYTES)
            product = code.mul(level, code.splat(self._widen(factor), 16))
            code.write(total, 0, code.add(code.read(total, 0, ints), product))

    def _widen(self, factor):
        return self._code.sext(factor, I32)

    def release(self):
        pass


class FaultyAmx(EmulatedAmx):
    """It takes the inputs for unsigned."""

    def _widen(self, factor):
        return self._code.zext(factor, I32)
