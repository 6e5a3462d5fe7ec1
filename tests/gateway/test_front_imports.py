"""A front runs no kernel, so it does not pay for Numba."""

import psutil
import pytest

from tests.gateway.readings import connect


@pytest.mark.long
def test_a_front_that_has_served_has_not_loaded_numbas_compiler(cluster):
    def has_compiler(kind: str) -> bool:
        node = psutil.Process(next(node.pid for node in cluster.nodes() if node.kind == kind))
        processes = (node, *node.children(recursive=True))
        return any("llvmlite" in mapped.path for each in processes for mapped in each.memory_maps())

    chat = {"messages": [{"role": "user", "content": "a"}], "response_format": {"type": "json_object"}}
    with connect(cluster.url) as http:
        http.post("/v1/chat/completions", json=chat | {"max_tokens": 3}).raise_for_status()

    assert has_compiler("gateway") and not has_compiler("front")
