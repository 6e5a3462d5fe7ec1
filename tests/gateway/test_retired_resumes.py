"""A `resume` goes to the pool that its stream began on, for as long as that has any machine."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from relay.control.orders import Orders, OrdersFile, PoolOrder
from relay.gateway.api.addressee import Addressee
from relay.gateway.api.models import Models
from relay.gateway.protocol.core_table import Spec


@pytest.mark.parametrize(("machines", "chosen"), [(1, "old"), (0, "new")])
def test_otherwise_the_next_model_answers_it_at_once(tmp_path, machines: int, chosen: str) -> None:
    pools = PoolOrder("old", "old", machines=machines), PoolOrder("new", "new", ("main",))
    (orders := OrdersFile(tmp_path / "orders.json")).write(Orders(pools=pools, names=("main",)))
    models = Models(orders, Mock(), Mock(), Mock())
    for each in "old", "new":
        facts = SimpleNamespace(system_fingerprint=each)
        models._open[each] = SimpleNamespace(spec=Spec(each, 1, is_settled=True), facts=facts)
    models._look()

    assert asyncio.run(models.choose(Addressee("main", "old"))).spec.fingerprint == chosen


@pytest.mark.parametrize(("up", "chosen"), [({"old"}, "old"), ({"old", "new"}, "new"), (set(), "new")])
def test_of_two_that_give_the_same_tokens_it_goes_to_one_that_serves(
    tmp_path, up: set[str], chosen: str
) -> None:
    pools = PoolOrder("old", "old"), PoolOrder("new", "new", ("main",))
    (orders := OrdersFile(tmp_path / "orders.json")).write(Orders(pools=pools, names=("main",)))
    models = Models(orders, Mock(), Mock(is_up=lambda spec: spec.pool in up), Mock())
    facts = SimpleNamespace(system_fingerprint="same")
    models._open = {x.id: SimpleNamespace(spec=Mock(pool=x.id), facts=facts) for x in pools}
    models._look()

    assert asyncio.run(models.choose(Addressee("main", "same"))).spec.pool == chosen
