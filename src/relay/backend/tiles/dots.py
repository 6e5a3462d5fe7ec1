"""The integer dot product of a block of weights with a block of inputs, for four kinds of processor.

It is exact, so the four cannot differ. Each lane is one output, and holds a word of
four unsigned levels. The matching word of four signed inputs is the same in every lane. Nothing is summed
across lanes.
"""

from relay.backend.tiles.compiler import I8, I16, I32, Code, Value, Vector

MAX_INPUT, MAX_ROUGH_INPUT = 127, 63
MAX_ROUGH_SUM = 247  # Of 16 inputs' magnitudes. Each may be rounded up, and 128 times that fits in 16 bits.


def add_pairs(code: Code, sums: Value, words: Value, word: Value) -> Value:
    """Attention's dot product: each word holds two signed 16-bit integers."""
    lanes = sums.type.count
    pairs = [code.bitcast(each, Vector(I16, 2 * lanes)) for each in (words, code.splat(word, lanes))]
    if code.processor.has("avx512vnni") and lanes == 16:
        return code.simd("avx512.vpdpwssd.512", sums.type, 1, sums, *pairs)
    if code.processor.has("avx2") and lanes in (8, 16):
        return code.add(sums, code.simd("avx2.pmadd.wd", Vector(I32, 8), lanes // 8, *pairs))
    for half in range(2):
        a, b = (code.sext(code.pick(x, x, range(half, 2 * lanes, 2)), sums.type) for x in pairs)
        sums = code.add(sums, code.mul(a, b))
    return sums


def add_quads(code: Code, sums: Value, unsigned: Value, signed: Value) -> Value:
    """Likewise with four bytes in each word. No two neighbours' products may add up beyond 16 bits."""
    if code.processor.has("avx512vnni"):
        quads = (code.bitcast(each, Vector(I8, 64)) for each in (unsigned, signed))
        return code.simd("avx512.vpdpbusd.512", sums.type, 1, sums, *quads)
    if code.processor.has("avx2"):
        return code.add(sums, widen_pairs(code, multiply_pairs(code, unsigned, signed)))
    for byte in range(4):
        a = code.and_(code.lshr(unsigned, sums.type(8 * byte)), sums.type(255))
        b = code.ashr(code.shl(signed, sums.type(24 - 8 * byte)), sums.type(24))
        sums = code.add(sums, code.mul(a, b))
    return sums


def multiply_pairs(code: Code, unsigned: Value, signed: Value) -> Value:
    """On AVX2: the products of 16 words' bytes, added in pairs."""
    quads = (code.bitcast(each, Vector(I8, 64)) for each in (unsigned, signed))
    return code.simd("avx2.pmadd.ub.sw", Vector(I16, 16), 2, *quads)


def widen_pairs(code: Code, pairs: Value) -> Value:
    """On AVX2: the sum of each word's two halves."""
    halves = Vector(I16, 32)
    return code.simd("avx2.pmadd.wd", Vector(I32, 8), 2, code.bitcast(pairs, halves), halves(1))


class PortableDot:
    def __init__(self, code: Code, start: Value, bits: int) -> None:
        """A vector of sums that begin at `start`. Levels have this many bits."""
        self._code, self._sums, self._bits = code, start, bits

    def add(self, levels: Value, inputs: Value) -> None:
        code, ints = self._code, self._sums.type
        for byte in range(4):
            level = code.and_(code.lshr(levels, ints(8 * byte)), ints(255))
            factor = code.ashr(code.shl(inputs, I32(24 - 8 * byte)), I32(24))
            self._sums = code.add(self._sums, code.mul(level, code.splat(factor, ints.count)))

    def sums(self) -> Value:
        return self._sums

    def _as_bytes(self, levels: Value, inputs: Value) -> list[Value]:
        code, lanes = self._code, levels.type.count
        return [code.bitcast(words, Vector(I8, 4 * lanes)) for words in (levels, code.splat(inputs, lanes))]


class VnniDot(PortableDot):
    def add(self, levels: Value, inputs: Value) -> None:
        operands, registers = self._as_bytes(levels, inputs), levels.type.count // 16
        self._sums = self._code.simd("avx512.vpdpbusd.512", Vector(I32, 16), registers, self._sums, *operands)


class NeonDot(PortableDot):
    """ARM's instruction takes signed levels. So those of 8 bits go in 128 too low, and that is made up."""

    def add(self, levels: Value, inputs: Value) -> None:
        if self._bits == 8:
            lowest = Vector(I32, 4)(0x80808080)  # Four levels of -128. One register's worth serves all lanes.
            missing = self._code.extract_element(self._dot(lowest.type(0), lowest, inputs), I32(0))
            self._sums = self._code.sub(self._sums, self._code.splat(missing, levels.type.count))
            levels = self._code.xor(levels, levels.type(0x80808080))
        self._sums = self._dot(self._sums, levels, inputs)

    def _dot(self, sums: Value, levels: Value, inputs: Value) -> Value:
        operands, registers = self._as_bytes(levels, inputs), levels.type.count // 4
        return self._code.simd("neon.sdot.v4i32.v16i8", Vector(I32, 4), registers, sums, *operands)


class Avx2Dot(PortableDot):
    """Its instruction sums pairs of products in 16 bits. They are widened only when they might overflow."""

    def __init__(self, code: Code, start: Value, bits: int) -> None:
        super().__init__(code, start, bits)
        self._pairs: Value = None
        self._words = 0

    def add(self, levels: Value, inputs: Value) -> None:
        code, operands = self._code, self._as_bytes(levels, inputs)
        pairs = code.simd("avx2.pmadd.ub.sw", Vector(I16, 16), levels.type.count // 8, *operands)
        self._pairs = code.pinned(code.add(self._pairs, pairs)) if self._words else pairs
        self._words += 1
        if (self._words + 1) * 2 * (2**self._bits - 1) * MAX_INPUT >= 2**15:
            self._sums = code.pinned(self.sums())

    def sums(self) -> Value:
        if self._words:
            code, pairs, registers = self._code, self._pairs, self._sums.type.count // 8
            widened = code.simd("avx2.pmadd.wd", Vector(I32, 8), registers, pairs, pairs.type(1))
            self._sums, self._words = code.add(self._sums, widened), 0
        return self._sums


class Avx2WrappingDot(Avx2Dot):
    """Several words are summed in 16 bits, which wrap round.

    No pair may overflow, and no sum once the levels' offset is off. `INT8` is defined so. For other types,
    a drafter's inputs are rounded more coarsely (journal/rough-products.md).
    """

    def __init__(self, code: Code, start: Value, bits: int) -> None:
        """Each word of `start` holds two, for the first pair of every word of inputs and for the second."""
        super().__init__(code, start.type(0), bits=0)
        self._pairs, self._words = code.bitcast(start, Vector(I16, 2 * start.type.count)), 1


class Avx2SignedDot(Avx2Dot):
    """For levels of 8 bits, of which even one pair would overflow. Their offset is always 128.

    It takes that off itself, so it needs no start, and moves each level's sign to the input.
    """

    def __init__(self, code: Code, start: Value, bits: int) -> None:
        super().__init__(code, start.type(0), bits)

    def _as_bytes(self, levels: Value, inputs: Value) -> list[Value]:
        code, registers = self._code, levels.type.count // 8
        signed, factors = super()._as_bytes(code.xor(levels, levels.type(0x80808080)), inputs)
        return [
            code.simd("avx2.psign.b", Vector(I8, 32), registers, each, signed) for each in (signed, factors)
        ]
