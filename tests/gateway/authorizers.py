"""A coordinator's authorizer, and a front's request to it."""

from collections.abc import Iterable
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from relay.backend.interface import Sampling
from relay.cluster.joining.messages import Access
from relay.cluster.keys.keyring import Keyring, digest_of
from relay.cluster.plan import View
from relay.coordinator.authorizer import ClusterAuthorizer, ModelLimits
from relay.coordinator.keys.api_keys import ApiKeys
from relay.gateway.protocol.bills import Label
from relay.gateway.protocol.messages import Hello, Start
from relay.options import ApiOptions
from relay.ring.messages import Job

FRONT = Hello("", "a", "http://a:1", 0, demands_keys=True)
KEY = "sk-0123456789abcdef0123456789abcdef"
START = Start(1, (KEY,), Job("anyone", (1, 2), 9, Sampling(1, prompt_logprobs=1)), (), Label("serial"))


@pytest.fixture
def authorizer_with(tmp_path):
    def authorizer(keys: str, accounts=None, revoked: Iterable[str] = ()) -> ClusterAuthorizer:
        (path := tmp_path / "keys").write_text(f"{keys}\n")
        rings, api = SimpleNamespace(view=View()), ApiOptions(api_keys=path)
        word = SimpleNamespace(keys=Keyring.of(revoked=map(digest_of, revoked)), access=Access(None))
        return ClusterAuthorizer(
            rings, ApiKeys(api, 1, word), ModelLimits(100, 100), None, None, accounts, MagicMock(), "toy"
        )

    return authorizer
