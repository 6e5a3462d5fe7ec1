"""What `relay serve` says as it starts is what the ring then does."""

from contextlib import closing

import pytest

from relay.model.checkpoint import TOY
from relay.testbed.cluster import probes
from tools.machines import Machines

pytestmark = pytest.mark.long


@pytest.mark.parametrize(
    ("memory_gb", "drafter"),
    [
        (2, "the draft model sibling"),
        (
            0.425,
            "retrieval, untrained, after passing over the draft model sibling: the KV cache needs this "
            "machine's memory. Give it more --memory-gb, or use more --stages or fewer --kv-cache-tokens",
        ),
    ],
)
def test_it_names_the_drafter_that_the_ring_has_memory_for(tmp_path, memory_gb, drafter):
    memory = f"--memory-gb={memory_gb}"
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--stages=2", f"--draft-model={TOY / 'sibling'}", memory)
        machines.join("second", first.token(), memory)
        machines.wait_until(lambda: first.has_said("Serving at"))

        said = [line.partition(" s  ")[2] for line in first.log.read_text().splitlines() if "Drafter" in line]
        assert said == probes.status(first.url).about_drafters() == [f"Drafter: {drafter}."]
        assert first.has_said("gets its memory before the KV cache")
