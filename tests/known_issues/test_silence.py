"""A reply that is not streamed is silent until its end."""

from contextlib import suppress

import httpx
import pytest

from relay.gateway.api.writers import KEEP_ALIVE_S
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import request
from tests.known_issues.marks import known_issue

pytestmark = pytest.mark.long


@known_issue("T18")
def test_a_long_reply_that_is_not_streamed_is_kept_alive():
    options = Options(profile="lan,layer_row_us=0,layer_step_ms=40", stages=1, spares=0, stall_s=3)
    minutes_long, first_bytes = request(max_tokens=8000, speculation="off"), b""
    due_s = 1.5 * options.stall_s + KEEP_ALIVE_S
    with (
        local_cluster(options) as slow,
        httpx.Client(base_url=slow.url, timeout=due_s + KEEP_ALIVE_S, trust_env=False) as http,
        suppress(httpx.ReadTimeout),
        http.stream("POST", "/v1/completions", json=minutes_long) as reply,
    ):
        first_bytes = next(reply.iter_raw())

    assert first_bytes.isspace()
