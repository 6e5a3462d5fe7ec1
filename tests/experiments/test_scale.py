"""The run across many machines, in small: a gateway with no worker, the mixed load, and its judge."""

from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from experiments.scale.mix import KINDS, Mix
from experiments.scale.outcomes import judge
from relay.cluster.joining.token import make_token, parse_token
from relay.testbed.traffic.gateways import Gateways
from relay.testbed.traffic.load import Load, start_traffic
from relay.transport.certificates import Authority
from tools.machines import Machines

pytestmark = pytest.mark.long


def test_the_judge_passes_every_kind_of_request_and_catches_a_wrong_token(tmp_path: Path) -> None:
    mix = Mix(client=0, seed=0)
    requests = {each.kind: replace(each, max_tokens=40, at=0) for each in map(mix.request, range(40))}
    with closing(Machines(tmp_path)) as machines:
        first = machines.serve("toy", "--no-worker", "--rings=1")
        # As if the gateway that made the token had gone, and the worker came by the address that it adds.
        first.token()
        token = parse_token(first.token(f"--via={first.folder.roster.gateways[first.name].address}"))
        # A gateway's address is signed, so the token is signed again.
        authority, secret = (
            first.folder.control_server_authority,
            Authority.at(first.folder.node_authority).secret,
        )
        gone, expires_s = {first.name: "127.0.0.1:1"}, token.permission.expires_s
        token = make_token(
            gone, token.addresses[1:], Authority.at(authority).pem, secret, expires_s, role="worker"
        )
        worker = machines.join("worker", str(token))
        machines.wait_until(first.is_serving)
        assert set(first.nodes()) == {f"{first.name}-gateway", worker.name}
        with start_traffic(Gateways.at([first.url], None), Load(list(requests.values()))) as traffic:
            records = traffic.records()

    outcomes = {outcome.kind: outcome for outcome in judge(records, lost_urls=())}
    assert outcomes.keys() == KINDS.keys() and 5900 < outcomes["agent"].prompt_tokens < 6100
    assert all(not each.breaches and sum(each.tokens_each_second) == 40 for each in outcomes.values())
    records[0].exchanges[0].token_ids[7] ^= 1
    assert "wrong_token" in next(judge(records[:1], lost_urls=())).breaches[0]
