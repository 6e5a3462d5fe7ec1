"""Where a state folder served before its roster began, nothing says which model wrote a stream's tokens."""

from pathlib import Path

import pytest

from relay.agent.state_folder import StateFolder
from relay.control.joining.roster import UNKNOWN_EDITION
from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import Reading, connect, request

OLD_FOLDERS = Path(__file__).parents[1] / "agent" / "old_folders"


@pytest.mark.parametrize("version", ["0.3", "0.4"])
def test_an_older_versions_gateway_may_have_served_anything(version):
    roster = StateFolder(OLD_FOLDERS / version / "spec-of-first").roster

    assert {roster.editions_before(name) for name in roster.gateways} == {frozenset({UNKNOWN_EDITION})}
    assert not roster.editions_before("a newcomer")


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
