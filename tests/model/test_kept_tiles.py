"""A tile is compiled once, and later processes load it."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from relay.backend.tiles import compiler, products

pytestmark = [pytest.mark.long, pytest.mark.untimed]

# The tile stores the number that it was made with.
SCRIPT = """
import ast, ctypes, sys
from relay.backend.tiles.compiler import I64, NATIVE, compile_tile
number, key, changes = ast.literal_eval(sys.argv[1])
def emit(code, out): code.write(code.pointer(out), 0, I64(number))
address, out = compile_tile(emit, 1, NATIVE._replace(**changes), key), ctypes.c_int64()
ctypes.CFUNCTYPE(None, ctypes.c_void_p)(address)(ctypes.addressof(out))
print(out.value)
"""


def result_of_tile(folder: Path, number: int, key: str | None, **processor: object) -> int:
    command = [sys.executable, "-c", SCRIPT, repr((number, key, processor))]
    return int(subprocess.check_output(command, env=os.environ | {"NUMBA_CACHE_DIR": str(folder)}))


def test_a_tile_is_loaded_only_under_its_own_key_and_processor(tmp_path):
    assert result_of_tile(tmp_path, 1, "a") == 1

    assert result_of_tile(tmp_path, 2, "a") == 1
    assert result_of_tile(tmp_path, 3, "b") == 3
    assert result_of_tile(tmp_path, 4, "a", is_rough=True) == 4


def test_a_tile_with_no_key_is_not_kept(tmp_path):
    assert [result_of_tile(tmp_path, number, None) for number in (1, 2)] == [1, 2]


def test_a_damaged_tile_is_compiled_again(tmp_path):
    result_of_tile(tmp_path, 1, "a")
    (file,) = tmp_path.rglob("*.tile")

    file.write_bytes(file.read_bytes()[:-99] + bytes(99))

    assert result_of_tile(tmp_path, 2, "a") == 2


def test_a_product_in_a_shape_under_trial_is_not_kept_as_the_usual_one(tmp_path, monkeypatch):
    """`experiments/large_models/kernels.py` tries shapes in this way."""
    monkeypatch.setattr(compiler, "_folder", lambda: tmp_path)

    for rows in 1, 2:
        monkeypatch.setattr(products, "_shape", lambda *_, rows=rows: products._Shape(rows, 8))
        products.product_tile.__wrapped__("F32", compiler.NATIVE)

    assert len({file.read_bytes() for file in tmp_path.glob("*.tile")}) == 2
