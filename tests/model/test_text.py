"""A model's text, and not only its token ids, is what `transformers` gives. So are its turns' ends."""

import json

import pytest
import transformers
from tokenizers import AddedToken, Tokenizer, decoders, models

from relay.agent.host.preflight import check_serving
from relay.errors import UserError
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.detokenizer import Detokenizer
from relay.front.request.stop_criteria import StopCriteria
from relay.model.checkpoint import TOY, CheckpointError, open_checkpoint
from relay.model.token_bytes import token_bytes_of
from relay.options import ServingOptions
from tests.model.checkpoints import CONFIGS, CONVERTED, change_config, random_model
from tests.model.gguf_writer import PLAIN_TOKENIZER, copy_gguf
from tests.model.vocabularies import byte_level, sentencepiece
from tools.random_model import write_random_checkpoint

CODE = "\ndef f(x):\n    if x:\n        return 'café ☃ 漢字 🦀'  # <think>\r\n\t\tpass\n" + " " * 40 + "end"
SPACE = "\u2581"
VOCABULARY = 4128  # The toy's, and room for a few more.
LLAMA = CONVERTED.parents[1] / "speculation/converted/model.gguf"


def write_json(file, **fields):
    file.write_text(json.dumps(fields))


def with_tokenizer(folder, tokenizer, **settings):
    write_random_checkpoint(folder, layers=1, vocabulary=VOCABULARY)
    tokenizer.save(str(folder / "tokenizer.json"))
    write_json(folder / "tokenizer_config.json", tokenizer_class="PreTrainedTokenizerFast", **settings)
    return folder


@pytest.mark.parametrize("name", CONFIGS)
def test_each_architectures_text_is_what_transformers_decodes(name, tmp_path):
    random_model(name, vocab_size=VOCABULARY).save_pretrained(tmp_path)
    is_gemma = name.startswith("gemma")
    tokenizer = (
        sentencepiece(is_gemmas=is_gemma) if is_gemma or name in ("llama", "mistral") else byte_level()
    )
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    theirs = transformers.PreTrainedTokenizerFast.from_pretrained(tmp_path)
    ours = ServedModel(open_checkpoint(tmp_path))
    tokens = ours.encode(f"a{CODE}")
    prompt, reply = tokens[:2], tokens[2:]
    detokenizer = Detokenizer(ours.plain_token_bytes, StopCriteria(len(reply)))

    text = "".join(map(detokenizer.take_one, reply))

    assert tokens == theirs.encode(f"a{CODE}", add_special_tokens=False)
    assert theirs.decode(prompt) + text == theirs.decode(tokens) == f"a{CODE}"


@pytest.mark.parametrize("added", ["\u0120x", "naïve idea", "漢字", f"{SPACE}x", "<0x41>"])
@pytest.mark.parametrize("kind", ["byte level", "sentencepiece", "plain"])
def test_an_added_token_is_spelled_as_the_decoder_spells_it(kind, added):
    tokenizer = byte_level() if kind == "byte level" else sentencepiece(is_gemmas=True)
    if kind == "plain":
        tokenizer.decoder = decoders.Fuse()
    tokenizer.add_tokens([AddedToken(added, normalized=False)])
    token = tokenizer.token_to_id(added)

    assert token_bytes_of(tokenizer, VOCABULARY)[token].decode() == tokenizer.decode([token])


@pytest.mark.parametrize("word", ["café", "Größe", "<año>"])
def test_an_added_word_whose_letters_also_stand_for_bytes_is_spelled_as_it_was_read(word):
    """The decoder takes it for bytes, which are no text. A single letter is that byte's own token."""
    tokenizer = byte_level()
    tokenizer.add_tokens([word, "é"])
    table = token_bytes_of(tokenizer, VOCABULARY)

    assert [table[token] for token in tokenizer.encode(word).ids] == [word.encode()]
    assert table[tokenizer.token_to_id("é")] == b"\xe9"


@pytest.mark.parametrize(
    "decoder", [None, decoders.WordPiece(), decoders.Replace("p", "q")], ids=["none", "words", "one token"]
)
def test_a_decoder_that_no_table_of_bytes_can_follow_is_refused_before_anything_starts(tmp_path, decoder):
    tokenizer = sentencepiece(is_gemmas=True)
    tokenizer.decoder = decoder

    with pytest.raises(CheckpointError, match="decoder is not supported"):
        check_serving(open_checkpoint(with_tokenizer(tmp_path, tokenizer)), ServingOptions(), 1, print)


@pytest.mark.parametrize(
    ("whose", "text"), [("model", b"{% if %}"), ("flag", b"{% if %}"), ("flag", b"\xff")]
)
def test_a_chat_template_that_cannot_be_read_is_refused_before_anything_starts(tmp_path, whose, text):
    model = write_random_checkpoint(tmp_path / "model")
    (file := (model if whose == "model" else tmp_path) / "chat_template.jinja").write_bytes(text)
    serving = ServingOptions(chat_template=file if whose == "flag" else None)

    with pytest.raises(UserError, match=r"chat.template"):
        check_serving(open_checkpoint(model), serving, 1, print)


def test_another_chat_template_stands_in_for_a_models_broken_one(tmp_path):
    (write_random_checkpoint(tmp_path / "model") / "chat_template.jinja").write_text("{% if %}")
    (file := tmp_path / "sound.jinja").write_text("{{ messages[0].content }}")

    check_serving(open_checkpoint(tmp_path / "model"), ServingOptions(chat_template=file), 1, print)


@pytest.mark.parametrize("where", ["added_tokens_decoder", "extra_special_tokens", "added_tokens.json"])
def test_a_token_that_is_declared_outside_tokenizer_json_is_one_token(tmp_path, where):
    settings = {
        "added_tokens_decoder": {"4096": {"content": "<new>", "special": False, "normalized": False}},
        "extra_special_tokens": ["<new>"],
    }
    toys = Tokenizer.from_file(str(TOY / "tokenizer.json"))
    with_tokenizer(tmp_path, toys, **{name: value for name, value in settings.items() if name == where})
    if where not in settings:
        write_json(tmp_path / where, **{"<new>": 4096})
    theirs, ours = (
        transformers.AutoTokenizer.from_pretrained(tmp_path),
        ServedModel(open_checkpoint(tmp_path)),
    )

    assert ours.encode("<new>x") == theirs.encode("<new>x", add_special_tokens=False)
    assert (ours.encode("<new>"), ours.token_bytes[4096]) == ([4096], b"<new>")


@pytest.mark.parametrize("token", ["5", "4100"])
def test_files_that_disagree_on_a_tokens_id_are_refused(tmp_path, token):
    with_tokenizer(tmp_path, byte_level(), added_tokens_decoder={token: {"content": "<new>"}})

    with pytest.raises(CheckpointError, match="disagree on the id of '<new>'"):
        open_checkpoint(tmp_path).tokenizer()


@pytest.mark.parametrize(
    ("text", "is_special", "ends"),
    [
        ("<|im_end|>", True, True),
        ("<eos>", True, True),
        ("<end_of_turn>", False, True),
        ("</s>", True, True),
        ("</s>", False, False),
        ("<|im_start|>", True, False),
    ],
)
def test_the_same_tokens_end_a_turn_in_both_formats(tmp_path, text, is_special, ends):
    pieces = ["a", text, *(f"t{token}" for token in range(2, 64))]
    tokenizer = Tokenizer(models.BPE({piece: at for at, piece in enumerate(pieces)}, []))
    tokenizer.add_special_tokens([text] * is_special)
    change_config(with_tokenizer(tmp_path / "folder", tokenizer), eos_token_id=7)
    fields = {"tokens": pieces, "token_type": [1, 3 if is_special else 1, *[1] * 62], "eos_token_id": 7}
    copy_gguf(LLAMA, tmp_path / "m.gguf", {f"tokenizer.ggml.{name}": value for name, value in fields.items()})

    for name in ("folder", "m.gguf"):
        assert open_checkpoint(tmp_path / name).config.end_of_text == ((1, 7) if ends else (7,))


@pytest.mark.parametrize("file", ["tokenizer_config.json", "special_tokens_map.json"])
def test_the_tokenizers_own_end_token_ends_a_turn_beside_the_configs(tmp_path, file):
    tokenizer = byte_level()
    tokenizer.add_special_tokens(["<done>"])
    write_json(with_tokenizer(tmp_path, tokenizer) / file, eos_token="<done>")

    assert open_checkpoint(tmp_path).config.end_of_text == (0, tokenizer.token_to_id("<done>"))


def test_an_end_token_beyond_the_vocabulary_is_left_out(tmp_path):
    write_json(write_random_checkpoint(tmp_path) / "generation_config.json", eos_token_id=[0, 151645])

    assert ServedModel(open_checkpoint(tmp_path)).end_tokens == {0}


@pytest.mark.parametrize(
    ("fields", "complaint"),
    [
        ({"model": "gpt2"}, "has no tokenizer.ggml.pre"),
        ({"model": "gpt2", "pre": "bloom"}, "gpt2/bloom is not supported"),
        ({"tokens": ["a", *(f"t{token}" for token in range(99)), "a"]}, "'a' as both 0 and 100"),
    ],
)
def test_a_gguf_tokenizer_that_cannot_be_served_is_refused_before_anything_starts(
    tmp_path, fields, complaint
):
    changed = PLAIN_TOKENIZER | {f"tokenizer.ggml.{name}": value for name, value in fields.items()}
    path = copy_gguf(CONVERTED / "qwen3_5.gguf", tmp_path / "m.gguf", changed)

    with pytest.raises(CheckpointError, match=complaint):
        check_serving(open_checkpoint(path), ServingOptions(), 1, print)
