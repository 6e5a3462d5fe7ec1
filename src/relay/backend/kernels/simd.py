"""Explicit vectors for Numba: LLVM's `<N x float>` and `<N x i32>`, with operators.

A vector's lane count is part of the program, not of the processor: LLVM splits it over whatever
registers there are, and every lane's arithmetic stays the same. A scalar operand is broadcast.
Memory is addressed by flat index, whatever the array's shape.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, models, register_model, type_callable

from relay.backend.kernels.jit import intrinsic

Vector = Any  # Exists in compiled code only.

LANES = 16
PAIR = 2 * LANES

_FLOAT, _INT = ir.FloatType(), ir.IntType(32)


class VectorType(types.Type):
    def __init__(self, element: Any, lanes: int) -> None:
        self.element, self.lanes = element, lanes
        super().__init__(f"Vector({element}, {lanes})")


@register_model(VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector: VectorType) -> None:
        element = manager.lookup(vector.element).get_value_type()
        super().__init__(manager, vector, ir.VectorType(element, vector.lanes))


def _shuffle(builder: Any, vector: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(vector, vector, ir.Constant(ir.VectorType(_INT, len(lanes)), lanes))


def _broadcast(builder: Any, scalar: Any, lanes: int) -> Any:
    empty = ir.Constant(ir.VectorType(scalar.type, lanes), ir.Undefined)
    return _shuffle(builder, builder.insert_element(empty, scalar, _INT(0)), [0] * lanes)


def _as_vector(context: Any, builder: Any, value: Any, given: Any, wanted: VectorType) -> Any:
    if isinstance(given, VectorType):
        return value
    return _broadcast(builder, context.cast(builder, value, given, wanted.element), wanted.lanes)


def _call(builder: Any, name: str, result: Any, *arguments: Any) -> Any:
    signature = ir.FunctionType(result, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, signature, name), arguments)


def _address(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    """Of `array.flat[index]`, for an intrinsic whose first arguments are those two."""
    data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
    return builder.gep(data, [context.cast(builder, arguments[1], signature.args[1], types.intp)])


def _lanewise(function: Any, arity: int, emit: Callable[..., Any], element: Any = None) -> Any:
    """Teach Numba `function` on vectors. The result is like the first vector operand, or of `element`."""

    def first_vector(operands: Any) -> Any:
        return next((operand for operand in operands if isinstance(operand, VectorType)), None)

    def result(*operands: Any) -> Any:
        vector = first_vector(operands)
        return vector and VectorType(element or vector.element, vector.lanes)

    def lower(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = first_vector(signature.args)
        operands = zip(arguments, signature.args, strict=True)
        return emit(builder, *(_as_vector(context, builder, *operand, vector) for operand in operands))

    typers: list[Any] = [lambda a: result(a), lambda a, b: result(a, b), lambda a, b, c: result(a, b, c)]
    typers.append(lambda a, b, c, d: result(a, b, c, d))
    type_callable(function)(lambda context: typers[arity - 1])
    for choice in range(1, 2**arity):
        kinds = [VectorType if choice >> place & 1 else types.Number for place in range(arity)]
        lower_builtin(function, *kinds)(lower)
    return function


def _operation(arity: int, emit: Callable[..., Any], element: Any = None) -> Callable[..., Vector]:
    def compiled_only(*operands: Vector) -> Vector:
        raise TypeError("vectors exist in compiled code only")

    _lanewise(compiled_only, arity, emit, element)
    return compiled_only


def _arithmetic(on_floats: str, on_ints: str) -> Callable[..., Any]:
    return lambda builder, a, b: getattr(builder, on_floats if a.type.element == _FLOAT else on_ints)(a, b)


def _retyped(instruction: str, element: Any) -> Callable[..., Any]:
    return lambda builder, a: getattr(builder, instruction)(a, ir.VectorType(element, a.type.count))


def _if_above(builder: Any, a: Any, b: Any, then: Any, otherwise: Any) -> Any:
    compare = builder.fcmp_ordered if a.type.element == _FLOAT else builder.icmp_signed
    return builder.select(compare(">", a, b), then, otherwise)


def _fma(builder: Any, a: Any, b: Any, c: Any) -> Any:
    return _call(builder, f"llvm.fma.v{a.type.count}f32", a.type, a, b, c)


_lanewise(operator.add, 2, _arithmetic("fadd", "add"))
_lanewise(operator.sub, 2, _arithmetic("fsub", "sub"))
_lanewise(operator.mul, 2, _arithmetic("fmul", "mul"))
_lanewise(operator.truediv, 2, ir.IRBuilder.fdiv)
_lanewise(operator.xor, 2, ir.IRBuilder.xor)
_lanewise(operator.and_, 2, ir.IRBuilder.and_)
_lanewise(operator.lshift, 2, ir.IRBuilder.shl)
_lanewise(operator.rshift, 2, ir.IRBuilder.lshr)

fma = _operation(3, _fma)  # a * b + c, rounded once.
if_above = _operation(4, _if_above)  # c if a > b else d; so d for a NaN.
maximum = _operation(2, lambda builder, a, b: _if_above(builder, a, b, a, b))  # b for a NaN.
minimum = _operation(2, lambda builder, a, b: _if_above(builder, b, a, a, b))  # b for a NaN.
to_bits = _operation(1, _retyped("bitcast", _INT), types.int32)
from_bits = _operation(1, _retyped("bitcast", _FLOAT), types.float32)
to_float = _operation(1, _retyped("sitofp", _FLOAT), types.float32)
low_bytes = _operation(1, _retyped("trunc", ir.IntType(8)), types.uint8)
low_halves = _operation(1, _retyped("trunc", ir.IntType(16)), types.uint16)


@intrinsic
def splat(typing: Any, scalar: Any, lanes: Any) -> Any:
    vector = VectorType(types.float32, lanes.literal_value)

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _as_vector(context, builder, arguments[0], scalar, vector)

    return vector(scalar, lanes), emit


@intrinsic
def lane_numbers(typing: Any) -> Any:
    numbers = ir.Constant(ir.VectorType(_INT, LANES), list(range(LANES)))
    return VectorType(types.int32, LANES)(), lambda *_: numbers


@intrinsic
def peek(typing: Any, array: Any, index: Any) -> Any:
    """One element."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(_address(context, builder, signature, arguments))

    return array.dtype(array, types.intp), emit


@intrinsic
def peek_as(typing: Any, array: Any, index: Any, number: Any) -> Any:
    """A number of any type, such as `np.uint16`, that starts at this element."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = context.get_value_type(signature.return_type).as_pointer()
        return builder.load(builder.bitcast(_address(context, builder, signature, arguments), pointer))

    return number.instance_type(array, types.intp, number), emit


@intrinsic
def address(typing: Any, array: Any, index: Any) -> Any:
    """For a tile. It does not keep the array alive, so only an `inner` function may take one."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(_address(context, builder, signature, arguments), ir.IntType(64))

    return types.int64(array, types.intp), emit


@intrinsic
def call_tile(typing: Any, tile: Any, arguments: Any) -> Any:
    """Takes its address, and a tuple of integers."""

    def emit(context: Any, builder: Any, signature: Any, values: Any) -> None:
        given = zip(cgutils.unpack_tuple(builder, values[1]), arguments, strict=True)
        words = [context.cast(builder, value, kind, types.int64) for value, kind in given]
        function = ir.FunctionType(ir.VoidType(), [word.type for word in words])
        builder.call(builder.inttoptr(values[0], function.as_pointer()), words)

    return types.none(types.int64, arguments), emit


@intrinsic
def load(typing: Any, array: Any, index: Any, lanes: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = context.get_value_type(signature.return_type).as_pointer()
        return builder.load(
            builder.bitcast(_address(context, builder, signature, arguments), pointer), align=4
        )

    return VectorType(array.dtype, lanes.literal_value)(array, types.intp, lanes), emit


@intrinsic
def store(typing: Any, array: Any, index: Any, vector: Any) -> Any:
    """A vector or a number, of any type."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        at = _address(context, builder, signature, arguments)
        builder.store(arguments[2], builder.bitcast(at, arguments[2].type.as_pointer()), align=1)

    return types.none(array, types.intp, vector), emit


@intrinsic
def lane(typing: Any, vector: Any, index: Any) -> Any:
    return vector.element(vector, types.intp), lambda _, builder, __, values: builder.extract_element(*values)


@intrinsic
def swapped(typing: Any, vector: Any, bit: Any) -> Any:
    """Each lane changes places with the one whose number differs in that bit."""
    lanes = [number ^ bit.literal_value for number in range(vector.lanes)]
    return vector(vector, bit), lambda _, builder, __, values: _shuffle(builder, values[0], lanes)


@intrinsic
def prefetch(typing: Any, array: Any, index: Any) -> Any:
    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        at = builder.bitcast(_address(context, builder, signature, arguments), cgutils.voidptr_t)
        _call(builder, "llvm.prefetch.p0", ir.VoidType(), at, _INT(0), _INT(2), _INT(1))

    return types.none(array, types.intp), emit


def _reduction(combine: Callable[..., Any]) -> Callable[..., Any]:
    """Fold a vector's upper half onto its lower until one lane is left."""

    def emit(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = arguments[0]
        while (half := vector.type.count // 2) > 0:
            halves = (_shuffle(builder, vector, list(range(start, start + half))) for start in (0, half))
            vector = combine(builder, *halves)
        return builder.extract_element(vector, _INT(0))

    return intrinsic(lambda typing, vector: (vector.element(vector), emit))


sum_lanes = _reduction(_arithmetic("fadd", "add"))
max_lanes = _reduction(lambda builder, a, b: _if_above(builder, a, b, a, b))
