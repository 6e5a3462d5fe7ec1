"""`relay remove` may reach a gateway that has not been upgraded yet."""

from unittest.mock import MagicMock, Mock

import httpx
import pytest

from relay.cli.admin import remove_machine
from relay.control.joining.roster import Roster
from relay.errors import UserError


def test_a_removal_that_reaches_a_gateway_of_relay_0_5_is_recorded_by_the_command(monkeypatch):
    folder = MagicMock(roster=Roster(machines={"lost": ""}))
    missing = httpx.Response(404, text="404: Not Found", request=httpx.Request("POST", "https://old/remove"))
    monkeypatch.setattr("relay.agent.admin.record", record := Mock())
    monkeypatch.setattr("relay.agent.state_folder.gateways_folder", lambda _: folder)
    monkeypatch.setattr("relay.cli.admin._send", lambda *_: missing)

    with pytest.raises(UserError, match="no machine is called typo"):
        remove_machine(None, "typo")
    remove_machine(None, "lost")

    record.assert_called_once_with(folder, Roster(removed=frozenset({"lost"})))
