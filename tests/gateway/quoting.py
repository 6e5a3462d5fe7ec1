"""A scripted model whose tags have tokens, and which may spell them instead."""

from functools import cache

import pytest

from relay.front.prompt.served_model import ServedModel
from tests.gateway.calls import TEXT, tool
from tests.gateway.conversations import parse
from tests.gateway.scripted import END, ScriptedGateway


class Quote(str):
    """Text whose tags the model spells in ordinary tokens."""


@pytest.fixture(scope="module")
def gateway_with(tagged, tmp_path_factory):
    @cache
    def gateway(template: str) -> ScriptedGateway:
        (file := tmp_path_factory.mktemp("template") / "template").write_text(template)
        return ScriptedGateway(ServedModel(tagged, template=file))

    return gateway


def tokens_of(model: ServedModel, *parts: str) -> list[int]:
    texts = (model.escaped(str(each)) if isinstance(each, Quote) else each for each in parts)
    return [*(token for text in texts for token in model.encode(text)), END]


def opening(gateway: ScriptedGateway, fields: dict) -> str:
    """What ends a thought that the template has opened."""
    return "</think>\n\n" * (parse(gateway.model, **fields).syntax.reasoning == "open")


def tools(is_strict: bool, schema: dict = TEXT) -> dict:
    return {"tools": [tool("f", is_strict, properties={"p": schema}, required=["p"])]}
