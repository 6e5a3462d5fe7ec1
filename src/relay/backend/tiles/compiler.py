"""Turns a tile's LLVM IR into machine code, and has the few shorthands that tiles are written in."""

import hashlib
import platform
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

import llvmlite.binding as llvm
import numba
from llvmlite import ir
from numba.core import cgutils
from numba.core.caching import FunctionCache
from numba.core.compiler_lock import global_compiler_lock
from numba.core.registry import cpu_target
from numpy._core._multiarray_umath import __cpu_features__  # type: ignore[import-not-found]

from relay.backend import formats, interface
from relay.backend.formats import HALF_POWER
from relay.model import stored
from relay.model.disk_cache import read_checked, write_checked

Value = Any  # Of the program being generated.

I8, I16, I32, I64 = map(ir.IntType, (8, 16, 32, 64))
F32, Vector = ir.FloatType(), ir.VectorType
CACHE_LINE_BYTES, SMALL_PAGE_BYTES = 64, 4096

_engines: list[Any] = []  # They own the code.
# All that a tile's code depends on, but for its key and its processor.
_OWN_SOURCES = sorted(Path(__file__).parent.glob("*.py"))
_SOURCES = _OWN_SOURCES + [Path(file) for file in (formats.__file__, interface.__file__, stored.__file__)]
_DIGEST = hashlib.sha256(b"".join(map(Path.read_bytes, _SOURCES))).hexdigest()
_VERSION = _DIGEST, numba.__version__, llvm.llvm_version_info, llvm.get_process_triple()


class Processor(NamedTuple):
    """As LLVM names it."""

    name: str
    features: str
    is_rough: bool = False  # Products may lose their exact bits, where that makes them much faster.
    amx: Any = None  # A class to take the place of `amx.Amx`. Tests emulate the instructions with one.

    @property
    def adds_in_16_bits(self) -> bool:
        """AVX2 does. Other processors sum bytes' products straight into 32 bits."""
        return self.has("avx2") and not self.has("avx512vnni") and not self.amx

    @property
    def pages_read_ahead(self) -> int:
        """See `Code.read_ahead`. An Ice Lake read a fifth faster from four, and a Zen 3 no faster."""
        return 4 if self.has("avx2") and not self.name.startswith("znver") else 1

    def has(self, feature: str) -> bool:
        return f"+{feature}" in self.features.split(",")


NATIVE = Processor(*cpu_target.target_context.codegen().magic_tuple()[1:])  # It heeds NUMBA_CPU_NAME.
if __cpu_features__.get("ASIMDDP"):  # LLVM does not list this one among an ARM host's features.
    NATIVE = NATIVE._replace(features=f"{NATIVE.features},+dotprod".lstrip(","))
FOR_DRAFTS = NATIVE._replace(is_rough=True)


class Code(ir.IRBuilder):  # type: ignore[misc]
    """Python's loops are unrolled into the program. Those of `loop` run with it."""

    processor: Processor

    def pointer(self, address: Value) -> Value:
        return self.inttoptr(address, I8.as_pointer())

    def step(self, pointer: Value, count: Value | int, size_bytes: Value | int = 1) -> Value:
        return self.gep(pointer, [self.mul(_integer(count), _integer(size_bytes))])

    def read(self, pointer: Value, offset_bytes: int, kind: Any) -> Value:
        return self.load(self.bitcast(self.step(pointer, offset_bytes), kind.as_pointer()), align=1)

    def write(self, pointer: Value, offset_bytes: int, value: Value) -> None:
        self.store(value, self.bitcast(self.step(pointer, offset_bytes), value.type.as_pointer()), align=1)

    def read_index(self, pointer: Value, index: Value | int) -> Value:
        """From an array of 32-bit integers."""
        return self.sext(self.read(self.step(pointer, index, 4), 0, I32), I64)

    def read_floats(self, pointer: Value, offset_bytes: int, kind: str, lanes: int) -> Value:
        """A vector of F32, F16, BF16 or `HALF_POWER`, as float32."""
        floats = Vector(F32, lanes)
        if kind == HALF_POWER:
            bits = self.zext(self.read(pointer, offset_bytes, Vector(I8, lanes)), Vector(I32, lanes))
            return self.fmul(self.bitcast(self.shl(bits, bits.type(23)), floats), floats(0.5))
        if kind == "F32":
            return self.read(pointer, offset_bytes, floats)
        if kind == "F16" and (self.processor.has("f16c") or platform.machine() != "x86_64"):
            return self.fpext(self.read(pointer, offset_bytes, Vector(ir.HalfType(), lanes)), floats)
        bits = self.zext(self.read(pointer, offset_bytes, Vector(I16, lanes)), Vector(I32, lanes))
        bits = self.shl(bits, bits.type(16))
        return self.bitcast(bits, floats) if kind == "BF16" else self._widen_half(bits)

    def _widen_half(self, bits: Value) -> Value:
        """Move the exponent into its place and mend its bias. What was not finite stays so."""
        floats, exponent = Vector(F32, bits.type.count), bits.type(0x7C000000)
        moved = self.and_(self.ashr(bits, bits.type(3)), bits.type(0x8FFFE000))
        special = self.icmp_unsigned("==", self.and_(bits, exponent), exponent)
        scale = self.select(special, floats(float("inf")), floats(2.0**112))
        return self.fmul(self.bitcast(moved, floats), scale)

    def prefetch(self, pointer: Value, offset_bytes: int, size_bytes: int) -> None:
        """Into the first-level cache, which measured 3 to 5% faster than the second. It cannot fault."""
        for line in range(offset_bytes, offset_bytes + size_bytes, CACHE_LINE_BYTES):
            self.intrinsic("prefetch.p0", ir.VoidType(), self.step(pointer, line), I32(0), I32(3), I32(1))

    def read_ahead(self, ahead: Value, size_bytes: Value) -> None:
        """Move the pointer in a variable on by this much. What it passes has been prefetched by then.

        Lines are taken from several pages in turn. The processor's own prefetcher follows each page, and
        so more lines are on their way than ours alone can have (journal/small-steps.md).
        """
        start, pages = self.read(ahead, 0, I8.as_pointer()), self.processor.pages_read_ahead
        stop, turn_bytes = self.step(start, size_bytes), pages * CACHE_LINE_BYTES
        lead_bytes = max(pages - 1, 1) * SMALL_PAGE_BYTES
        first, last = (self.ptrtoint(self.step(end, lead_bytes), I64) for end in (start, stop))
        whole_turns = I64(-turn_bytes)
        with self.loop(self.and_(first, whole_turns), self.and_(last, whole_turns), turn_bytes) as at:
            within = self.urem(at, I64(pages * SMALL_PAGE_BYTES))
            line = self.step(self.pointer(self.sub(at, within)), self.udiv(within, I64(pages)))
            for page in range(pages):
                self.prefetch(line, page * SMALL_PAGE_BYTES, CACHE_LINE_BYTES)
        self.write(ahead, 0, stop)

    def splat(self, scalar: Value, lanes: int) -> Value:
        first = self.insert_element(Vector(scalar.type, lanes)(ir.Undefined), scalar, I32(0))
        return self.pick(first, first, [0] * lanes)

    def pick(self, a: Value, b: Value, lanes: Sequence[int]) -> Value:
        return self.shuffle_vector(a, b, Vector(I32, len(lanes))(list(lanes)))

    def fused(self, a: Value, b: Value, c: Value) -> Value:
        """`a * b + c`, rounded once."""
        return self.intrinsic(f"fma.v{a.type.count}f32", a.type, a, b, c)

    def accumulate(self, total: Value, a: Value, b: Value) -> None:
        self.write(total, 0, self.fused(a, b, self.read(total, 0, a.type)))

    def least(self, a: Value, b: Value) -> Value:
        return self.select(self.icmp_signed("<", a, b), a, b)

    def divide_up(self, a: Value, b: Value) -> Value:
        return self.udiv(self.sub(self.add(a, b), I64(1)), b)

    def variable(self, initial: Value) -> Value:
        """A pointer to it. Unless it is indexed at run time, it ends up in registers."""
        return self.bitcast(cgutils.alloca_once_value(self, initial), I8.as_pointer())

    def buffer(self, size_bytes: int) -> Value:
        """Memory on the stack."""
        with self.goto_entry_block():
            memory = self.alloca(ir.ArrayType(I8, size_bytes))
        memory.align = CACHE_LINE_BYTES
        return self.bitcast(memory, I8.as_pointer())

    def intrinsic(self, name: str, result: Any, *arguments: Value) -> Value:
        kind = ir.FunctionType(result, [argument.type for argument in arguments])
        return self.call(cgutils.get_or_insert_function(self.module, kind, f"llvm.{name}"), arguments)

    def simd(self, name: str, register: Any, count: int, *operands: Value) -> Value:
        """An instruction that yields a `register`, over operands that fill `count` of them."""
        name = f"aarch64.{name}" if name.startswith("neon.") else f"x86.{name}"
        return self._by_register(partial(self.intrinsic, name, register), count, *operands)

    def pinned(self, sums: Value) -> Value:
        """The same integers, which must be in AVX2's registers by this point.

        LLVM would otherwise regroup a chain of additions into a tree, and spill the terms.
        """
        register = Vector(sums.type.element, 256 // sums.type.element.width)
        kind = ir.FunctionType(register, [register])
        count = sums.type.count // register.count
        return self._by_register(lambda x: self.asm(kind, "", "=x,0", [x], side_effect=True), count, sums)

    def _by_register(self, emit: Callable[..., Value], count: int, *operands: Value) -> Value:
        cuts = [(operand, operand.type.count // count) for operand in operands]
        parts = [emit(*(self.pick(x, x, range(i * n, i * n + n)) for x, n in cuts)) for i in range(count)]
        while len(parts) > 1:
            lanes = range(2 * parts[0].type.count)
            parts = [self.pick(a, b, lanes) for a, b in zip(parts[::2], parts[1::2], strict=True)]
        return parts[0]

    @contextmanager
    def loop(self, start: Value | int, stop: Value | int, step: int = 1) -> Iterator[Value]:
        if isinstance(start, int) and isinstance(stop, int) and start + step >= stop > start:
            yield I64(start)
            return
        with cgutils.for_range_slice(self, _integer(start), _integer(stop), I64(step)) as (index, _):
            yield index

    def when_equal(self, value: Value, number: int) -> AbstractContextManager[Any]:
        return self.if_then(self.icmp_signed("==", value, I64(number)))  # type: ignore[no-any-return]


def _integer(number: Value | int) -> Value:
    return I64(number) if isinstance(number, int) else number


@global_compiler_lock  # type: ignore[untyped-decorator]
def compile_tile(emit: Callable[..., None], arguments: int, processor: Processor, key: object) -> int:
    """The address of a function of 64-bit integers, whose body is `emit(code, *those)`.

    The code is kept on disk under `key`, which must name `emit` and all that it was made from. With None it
    is not kept.
    """
    target = llvm.Target.from_triple(llvm.get_process_triple())
    machine = target.create_target_machine(processor.name, processor.features, opt=2, jit=True)
    file = _folder() / f"{hashlib.sha256(repr((_VERSION, processor, key)).encode()).hexdigest()[:32]}.tile"
    if not (machine_code := read_checked(file)):
        machine_code = _machine_code(emit, arguments, processor, machine)
        if key:
            write_checked(file, machine_code)
    _engines.append(engine := llvm.create_mcjit_compiler(llvm.parse_assembly(""), machine))
    engine.add_object_file(llvm.ObjectFileRef.from_data(machine_code))
    engine.finalize_object()
    return int(engine.get_function_address("tile"))


@cache
def _folder() -> Path:
    """The one that Numba would choose, so that tiles are kept as kernels are."""
    return Path(FunctionCache(_machine_code).cache_path)


def _machine_code(emit: Callable[..., None], arguments: int, processor: Processor, machine: Any) -> bytes:
    module = ir.Module()
    module.triple = llvm.get_process_triple()
    function = ir.Function(module, ir.FunctionType(ir.VoidType(), [I64] * arguments), "tile")
    code = Code(function.append_basic_block())
    code.processor = processor
    emit(code, *function.args)
    code.ret_void()
    parsed = llvm.parse_assembly(str(module))
    parsed.data_layout = str(machine.target_data)
    # Tiles are written as they should run. LLVM's full pipeline would take longer, and unroll them.
    passes = llvm.create_new_module_pass_manager()
    passes.add_instruction_combine_pass()
    passes.add_sroa_pass()
    passes.add_instruction_combine_pass()
    passes.add_loop_rotate_pass()
    passes.run(parsed, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    return bytes(machine.emit_object(parsed))
