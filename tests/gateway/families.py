"""The model families' real chat templates, and what their output is parsed into."""

import shutil
from functools import cache
from itertools import pairwise
from pathlib import Path

import pytest
from tokenizers import Tokenizer

from relay.front.prompt.served_model import ServedModel
from relay.front.reply.blocks import Blocks
from relay.front.tools.parser import OutputParser
from relay.front.tools.parts import joined
from relay.front.tools.syntax import Syntax
from relay.grammar.calls.formats import CallFormat
from relay.model.checkpoint import TOY, open_checkpoint
from relay.model.token_bytes import TAGS
from tests.gateway.conversations import CHECKPOINT
from tools.random_model import write_random_checkpoint

SCHEMA = {
    "properties": {
        "text": {"type": "string"},
        "count": {"type": "integer"},
        "maybe": {"anyOf": [{"type": "string"}, {"type": "null"}]},
        "flag": {"$ref": "#/$defs/flag"},
        "items": {"type": "array"},
    },
    "$defs": {"flag": {"type": "boolean"}},
}


def deltas(syntax: Syntax, text: str, cuts=()):
    parser, edges = OutputParser(syntax), [0, *sorted(cuts), len(text)]
    found = [delta for start, stop in pairwise(edges) for delta in parser.feed(text[start:stop])]
    return joined([*found, *parser.feed("", is_last=True)])


FOLDER = Path(__file__).parent / "real_templates"
FORMATS = {
    "GLM-4.6": CallFormat.GLM,
    "GLM-4.7-Flash": CallFormat.GLM_4_7,
    "MiniMax-M2": CallFormat.MINIMAX,
    "deepseek-ai-DeepSeek-V3.1": CallFormat.DEEPSEEK,
    "deepseek-ai-DeepSeek-R1-Distill-Llama-8B": CallFormat.DEEPSEEK_R1,
    "moonshotai-Kimi-K2": CallFormat.KIMI,
    "Kimi-K2-Instruct": CallFormat.KIMI,
    "Kimi-K2-Thinking": CallFormat.KIMI,
    "mistralai-Mistral-Nemo-Instruct-2407": CallFormat.MISTRAL_LIST,
    "Mistral-Small-3.2-24B-Instruct-2506": CallFormat.MISTRAL,
    "mistralai-Ministral-3-14B-Reasoning-2512": CallFormat.MISTRAL,
    "openai-gpt-oss-120b": CallFormat.HARMONY,
}
ALL = pytest.mark.parametrize("name", FORMATS)
GPT_OSS, NEMO = "openai-gpt-oss-120b", "mistralai-Mistral-Nemo-Instruct-2407"
TOOLS = [{"function": {"name": "f", "description": "Does it.", "parameters": SCHEMA | {"type": "object"}}}]


@cache
def model_of(name: str) -> ServedModel:
    return ServedModel(CHECKPOINT, template=FOLDER / f"{name}.jinja")


def blocks_of(syntax: Syntax, text: str, cuts=()) -> list[tuple[str, str]]:
    blocks = Blocks()
    blocks.extend(deltas(syntax, text, cuts))
    assert all(block.is_finished for block in blocks.of("call"))
    return [(block.name or block.kind, block.content) for block in blocks.all]


@pytest.fixture(scope="module")
def tagged(tmp_path_factory):
    """A random model with the toy's tokens, and each family's tags as special ones."""
    tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
    tags = {tag for file in FOLDER.iterdir() for tag in TAGS.findall(file.read_text())}
    tokenizer.add_special_tokens(sorted(tags | {"<|constrain|>"}))
    folder = write_random_checkpoint(tmp_path_factory.mktemp("tagged"), vocabulary=tokenizer.get_vocab_size())
    tokenizer.save(str(folder / "tokenizer.json"))
    yield open_checkpoint(folder)
    shutil.rmtree(folder)
