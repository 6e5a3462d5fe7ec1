"""What the recognizer is to follow, in the form in which it travels to the ring."""

import json
from collections.abc import Mapping

from relay.grammar.schema import Schema
from relay.grammar.states import State


def json_form(schema: Mapping[str, object]) -> bytes:
    return json.dumps(schema).encode()


def start(form: bytes) -> State:
    """Raises GrammarError."""
    return Schema(form, keeps_order=False).start()
