"""AMX's tiles give the bits of the others. The instructions are emulated, unless the processor has them."""

import platform

import numpy as np
import pytest

from relay.backend.interface import Rows
from relay.backend.layers import LayerRange
from relay.backend.matrix import Matrix, tile_for
from relay.backend.synthetic import RandomCheckpoint, random_rows
from relay.backend.tiles.amx import Amx
from relay.backend.tiles.amx_blocks import blocks_amx_tile
from relay.backend.tiles.compiler import NATIVE, Processor
from relay.backend.tiles.int8 import int8_amx_tile, int8_tile
from relay.backend.tiles.products import product_tile
from relay.model.stored import INT8
from tests.model import specification
from tests.model.emulated_amx import EmulatedAmx, FaultyAmx
from tests.model.processors import PROCESSORS
from tests.model.shapes import CONFIGS
from tests.model.steps import same_bits

pytestmark = [pytest.mark.long, pytest.mark.untimed]
EMULATED = NATIVE._replace(amx=EmulatedAmx)
KINDS = INT8, "Q8_0", "Q4_K"


def uses_amx(kind, processor):
    return tile_for(kind, processor) != (
        int8_tile(processor) if kind == INT8 else product_tile(kind, processor)
    )


@pytest.mark.parametrize("processor", [EMULATED, NATIVE], ids=["emulated", "real"])
@pytest.mark.parametrize(
    ("kind", "width"), [(INT8, 32), (INT8, 576), (INT8, 960), ("Q8_0", 576), ("Q8_0", 768), ("Q4_K", 768)]
)
def test_a_product_on_amx_has_the_specified_bits_in_any_batch(kind, width, processor):
    if processor is NATIVE and not NATIVE.has("amx-int8"):
        pytest.skip("this processor lacks AMX")
    stored_kind, rotated = "BF16" if kind == INT8 else kind, kind == INT8
    stored = random_rows(stored_kind, (75, width), "seed")
    x = np.random.default_rng(0).standard_t(2, (130, width)).astype(np.float32)
    expected = (specification.rotated_product if rotated else specification.product)(x, stored_kind, stored)
    matrix = Matrix.pack(stored_kind, stored, processor, rotated=rotated)

    assert uses_amx(kind, processor)
    for rows in (1, 7, 8, 17, 32, 33, 49, 96, 130):
        matrix.multiply(x[:rows], out := np.empty((rows, 75), np.float32))
        assert same_bits(out, expected[:rows])


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("name", ["sinks", "latent"])
def test_experts_biases_and_latent_heads_have_the_same_bits_on_amx(name, kind):
    checkpoint = RandomCheckpoint(CONFIGS[name], lambda _: kind)
    slots, states = (
        np.arange(100, dtype=np.int32),
        np.random.default_rng(0).standard_normal((100, 256), np.float32),
    )

    def run(processor):
        model = LayerRange(checkpoint, range(2), 256, processor=processor)
        return model.run(
            Rows(np.full_like(slots, model.open(100, [])[0]), slots, np.ones_like(slots)), states
        )

    assert same_bits(run(EMULATED), run(NATIVE))


@pytest.mark.parametrize("kind", KINDS)
def test_amx_that_gives_wrong_bits_is_not_used(kind):
    assert not uses_amx(kind, NATIVE._replace(amx=FaultyAmx))


@pytest.mark.skipif(platform.machine() != "x86_64" or NATIVE.has("amx-int8"), reason="Linux would grant it")
def test_amx_that_linux_does_not_grant_is_not_used():
    assert not uses_amx(INT8, NATIVE._replace(features=f"{NATIVE.features},+amx-tile,+amx-int8"))


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AMX is x86's")
def test_the_real_instructions_compile():
    features = f"{PROCESSORS['vnni'].features},+amx-tile,+amx-int8"
    processor = Processor("sapphirerapids", features, amx=Amx)

    assert int8_amx_tile(processor) and blocks_amx_tile("Q4_K", processor)
