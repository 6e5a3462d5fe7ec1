"""Outputs whose tokens do not show what the model meant."""

from tests.gateway.calls import TEXT, XML
from tests.gateway.calls import gateway_for as gateway_for
from tests.gateway.delivery import call_of, delivered
from tests.known_issues.marks import known_issue


@known_issue("H485")
def test_a_forced_call_in_tags_may_be_followed_by_long_prose(gateway_for):
    text = call_of(XML, {"p": "ls"}) + "\nThis lists the folder, to show which files to change." * 10

    assert delivered(gateway_for(XML), text, TEXT, "required") == [{"p": "ls"}]
