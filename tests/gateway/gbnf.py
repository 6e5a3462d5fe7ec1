"""Grammars in GBNF, as a gateway takes them."""

from functools import cache

from relay.front.prompt.served_model import ServedModel
from tests.gateway.conversations import CHECKPOINT, parse

SQL = 'root ::= "SELECT" ws (id | "(" root ")") ws "FROM" ws id\nid ::= [a-zA-Z_]+\nws ::= " "*'


@cache
def model() -> ServedModel:
    return ServedModel(CHECKPOINT)


def grammar_of(gbnf: str) -> str:
    return parse(model(), grammar=gbnf).prompts[0].job.sampling.grammar.lark
