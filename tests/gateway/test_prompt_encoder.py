"""A prompt's tokens are those of its whole text, whatever was cached, and a turn costs only what is new."""

import json
import os
from functools import cache, partial
from pathlib import Path
from random import Random

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from tokenizers import AddedToken, Tokenizer, models, normalizers, pre_tokenizers, processors

from relay.front.prompt.prompt_encoder import PromptEncoder
from relay.front.prompt.served_model import ServedModel
from relay.front.prompt.shared_cache import SharedCache
from relay.front.prompt.special_tokens import SpecialTokens
from relay.front.routes import ROUTES
from relay.gateway.errors import ApiError
from relay.model.checkpoint import open_checkpoint
from relay.model.gguf.tokenizer import GPT2_SPLITS, SPACE, SPLITS, build_tokenizer
from relay.model.gguf.vocabulary import CONTROL, NORMAL
from relay.model.token_bytes import TAGS
from tests.gateway.families import ALL, FOLDER, TOOLS
from tests.model.vocabularies import byte_level, sentencepiece
from tests.support.toy import TOKENIZER, TOY
from tools.random_model import write_random_checkpoint

CODE = Path(json.decoder.__file__).read_text()
BITS = [
    *"ab1 \n\t.'<>",
    "  ",
    " a",
    "ab",
    "self",
    "'s",
    "e\u0301",
    "\u0301",
    "漢",
    "🦀",
    SPACE,
    "\ufdd0\ufdd1",
]
ADDED = ["<a>", "<b>", "<a><b>", "b><", "<a", "a b", "aba", "b", " <b>", "<b> ", "\n", "é"]  # Many overlap.


def from_gguf(split: str) -> Tokenizer:
    tokens = [TOKENIZER.id_to_token(token) for token in range(TOKENIZER.get_vocab_size())]
    kinds = [CONTROL] + [NORMAL] * (len(tokens) - 1)
    return build_tokenizer(
        {"model": "gpt2", "pre": split, "tokens": tokens, "token_type": kinds, "bos_token_id": 0}
    )


def merging_words(**parts) -> Tokenizer:
    """Its merges reach across spaces, so that any cut which it would not make itself shows."""
    merges = [(left, right) for left in "ab" for right in (" ", SPACE, "Ġ")]
    pieces = ["?", *"ab<> Ġ", SPACE, *map("".join, merges)]
    tokenizer = Tokenizer(models.BPE({piece: at for at, piece in enumerate(pieces)}, merges, unk_token="?"))
    for name, part in parts.items():
        setattr(tokenizer, name, part)
    return tokenizer


def framing(single: str) -> processors.PostProcessor:
    return processors.TemplateProcessing(single=single, special_tokens=[("?", 0)])


GPT2 = pre_tokenizers.ByteLevel(add_prefix_space=False)
ODD_PARTS = {
    "first metaspace": {"pre_tokenizer": pre_tokenizers.Metaspace(prepend_scheme="first", split=False)},
    "every metaspace": {"pre_tokenizer": pre_tokenizers.Metaspace()},
    "no pattern": {"pre_tokenizer": pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)},
    "prefix space": {"pre_tokenizer": pre_tokenizers.ByteLevel()},
    "stripping": {"pre_tokenizer": GPT2, "normalizer": normalizers.Strip()},
    "composing": {"pre_tokenizer": GPT2, "normalizer": normalizers.NFC()},
    "framed": {"pre_tokenizer": GPT2, "post_processor": framing("? $A ? ?")},
    "repeating": {"pre_tokenizer": GPT2, "post_processor": framing("$A ? $A")},
}
TOKENIZERS = {
    "toy": TOY.tokenizer,
    "toy with words": byte_level,
    "llama": partial(sentencepiece, is_gemmas=False),
    "gemma": partial(sentencepiece, is_gemmas=True),
    **{split: partial(from_gguf, split) for split in (*SPLITS, *GPT2_SPLITS)},
    **{name: partial(merging_words, **parts) for name, parts in ODD_PARTS.items()},
}


@cache
def json_of(name: str) -> str:
    return TOKENIZERS[name]().to_str()


def tokens_of_whole(tokenizer: Tokenizer, text: str, adds: bool) -> list[int]:
    try:
        return tokenizer.encode(text, add_special_tokens=adds).ids
    except BaseException as error:  # The library panics over some added tokens that are white space.
        assume(type(error).__name__ != "PanicException")
        raise


def sometimes() -> st.SearchStrategy[bool]:
    return st.sampled_from([False, False, False, True])


EDGES = {edge: sometimes() for edge in ("single_word", "lstrip", "rstrip", "normalized", "special")}


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("name", TOKENIZERS)
@settings(max_examples=40)
@given(
    added=st.lists(st.builds(AddedToken, st.sampled_from(ADDED), **EDGES), max_size=4, unique_by=str),
    is_guarded=st.booleans(),
    seed=st.integers(),
)
def test_the_tokens_are_those_of_the_whole_text(name, added, is_guarded, seed):
    tokenizer, rng = Tokenizer.from_str(json_of(name)), Random(seed)
    tokenizer.add_tokens(added)
    marks = [each.content for each in tokenizer.get_added_tokens_decoder().values()]
    if is_guarded:
        SpecialTokens(tokenizer, " ".join(marks), [])
    encoder = PromptEncoder(tokenizer, " ".join(marks), context=4, least_piece_chars=rng.choice([1, 2, 9]))
    text = ""
    for _ in range(60):  # Most turns append, and some rewrite the end. The cache wraps round several times.
        kept = rng.choice([len(text), len(text), rng.randint(0, len(text))])
        text, adds = text[:kept] + "".join(rng.choices(BITS + ADDED + marks, k=12)), rng.random() < 0.5
        whole = tokens_of_whole(tokenizer, text, adds)
        assert encoder.encode(text, "tenant", lambda _: None, add_special_tokens=adds) == whole, text


def tokenized_chars(encoder: PromptEncoder, text: str, tenant: str | None) -> int:
    new: list[str] = []
    encoder.encode(text, tenant, new.append, add_special_tokens=True)
    return len("".join(new))


@pytest.mark.parametrize(("name", "mark"), [("toy", "\n"), ("qwen2", "<|endoftext|>"), ("llama", "<eos>")])
def test_a_turn_tokenizes_what_is_new_in_it_to_its_own_tenant(name, mark):
    encoder = PromptEncoder(TOKENIZERS[name](), mark, context=8192)
    history = mark.join(CODE[start : start + 500] for start in range(0, 10_000, 500))
    longer = history + mark + CODE[10_000:10_500]

    assert tokenized_chars(encoder, history, "a") >= len(history)
    assert tokenized_chars(encoder, longer, "a") < 2200
    assert tokenized_chars(encoder, longer, "b") >= len(longer)
    assert [tokenized_chars(encoder, longer, None) for _ in range(2)] == [len(longer)] * 2


@pytest.fixture(scope="module")
def marked(tmp_path_factory):
    """A model whose tokenizer can be cut only at each family's tags."""
    tokenizer = from_gguf("qwen2")
    tokenizer.add_special_tokens(
        sorted({tag for file in FOLDER.iterdir() for tag in TAGS.findall(file.read_text())})
    )
    folder = tmp_path_factory.mktemp("marked")
    write_random_checkpoint(folder, vocabulary=tokenizer.get_vocab_size(), context=32_768)
    tokenizer.save(str(folder / "tokenizer.json"))
    return open_checkpoint(folder)


def job_of(model: ServedModel, **body):
    return ROUTES["/v1/chat/completions"].prepare(json.dumps(body).encode(), model, "tenant").prompts[0].job


@pytest.mark.long
@pytest.mark.untimed
@ALL
def test_each_turn_has_its_whole_texts_tokens_under_every_template(marked, name):
    model, messages = (
        ServedModel(marked, template=FOLDER / f"{name}.jinja"),
        [{"role": "user", "content": "Go."}],
    )
    for turn in range(5):
        call = {"id": f"call{turn:05}", "type": "function", "function": {"name": "f", "arguments": {}}}
        result = {
            "role": "tool",
            "tool_call_id": call["id"],
            "content": CODE[1500 * turn :][:1500] + "</think>",
        }
        messages += [{"role": "assistant", "tool_calls": [call]}, result]
        body = {"messages": messages, "tools": TOOLS}
        whole = ROUTES["/tokenize"].prepare(json.dumps(body).encode(), model, None)
        assert list(job_of(model, **body).prompt) == json.loads(whole.json)["tokens"]


def test_a_chats_opening_is_the_same_in_every_turn_and_reaches_past_its_system_prompt():
    model = ServedModel(TOY)
    first = [{"role": "system", "content": CODE[:3000]}, {"role": "user", "content": "Fix the café's test."}]
    later = [*first, {"role": "assistant", "content": "Done."}, {"role": "user", "content": "Thanks."}]
    jobs = [job_of(model, messages=messages) for messages in (first, later)]

    (opening,) = {job.prompt[: job.opening] for job in jobs}

    assert model.decode(opening).endswith("Fix the café's test.")


def test_a_text_far_past_the_context_is_refused_before_it_is_tokenized():
    with pytest.raises(ApiError, match="over 65536"):
        ServedModel(TOY).encode(" ".join(f"a b{number}" for number in range(40_000)), tenant="tenant")


def test_a_cache_that_several_processes_overwrite_at_once_gives_the_right_contents_or_none():
    shared, children = SharedCache(2**14), []

    def hits(seed: int) -> int:
        count = 0
        for key in Random(seed).choices([b"%d" % number for number in range(100)], k=5000):
            if (found := shared.get(key)) is None:
                shared.put(key, key * 150)
            assert found in (None, key * 150)
            count += found is not None
        return count

    for seed in range(3):
        if not (child := os.fork()):
            try:
                os._exit(hits(seed) == 0)
            finally:
                os._exit(1)
        children.append(child)

    assert [os.waitpid(child, 0)[1] for child in children] == [0, 0, 0]
    assert 0 < sum(shared.get(b"%d" % number) is not None for number in range(100)) < 100
