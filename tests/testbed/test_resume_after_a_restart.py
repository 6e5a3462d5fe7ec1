"""A `resume` by tokens alone does not say which model wrote them."""

import pytest

from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import Reading, connect, request


@pytest.mark.long
def test_a_later_run_of_relay_up_goes_on_only_from_tokens_that_it_would_have_written(tmp_path):
    options = Options(profile="lan", stages=1, spares=0, state_dir=tmp_path)
    with local_cluster(options) as cluster, connect(cluster.url) as http:
        tokens = Reading(http, max_tokens=20).until().tokens

    with local_cluster(options) as cluster, connect(cluster.url) as http:
        others = {"token_ids": [token + 1 for token in tokens[:10]]}
        refused = http.post("/v1/completions", json=request(max_tokens=20, resume=others))

        assert (refused.status_code, refused.json()["error"]["code"]) == (400, "fingerprint_mismatch")
        assert Reading(http, max_tokens=20, resume={"token_ids": tokens[:10]}).until().tokens == tokens[10:]
