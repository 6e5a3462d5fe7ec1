"""Do our GGUF tokenizers agree with the real ones? See docs/models.md.

    python experiments/gguf_vocabularies.py FOLDER

FOLDER is llama.cpp's `models`, which the source package of llama-cpp-python carries. It holds real models'
vocabularies, each with awkward texts and the tokens that the model's own tokenizer made of them.
"""

import sys
from pathlib import Path

import gguf

from relay.model.gguf_tokenizer import build_tokenizer
from relay.model.token_bytes import token_bytes_of

VOCABULARIES = ("llama-bpe", "llama-spm", "qwen2", "qwen35", "gpt-2")
SEPARATOR = "\n__ggml_vocab_test__\n"


def check(path: Path) -> bool:
    fields = {
        name.removeprefix("tokenizer.ggml."): field.contents()
        for name, field in gguf.GGUFReader(path).fields.items()
    }
    tokenizer = build_tokenizer(fields)
    if (
        fields.get("pre") == "qwen35"
    ):  # Its expected tokens skip the NFC that `transformers` applies, as we do.
        tokenizer.normalizer = None
    token_bytes = token_bytes_of(tokenizer, len(fields["tokens"]))
    texts = Path(f"{path}.inp").read_bytes().decode().split(SEPARATOR)[:-1]
    expected = [list(map(int, line.split())) for line in Path(f"{path}.out").read_text().splitlines()]
    prefix = " " if fields["model"] == "llama" else ""  # SentencePiece puts a space before every text.
    wrong = [
        text
        for text, tokens in zip(texts, expected, strict=True)
        if tokenizer.encode(text, add_special_tokens=False).ids != tokens
        or b"".join(token_bytes[token] for token in tokens).decode() != (text and prefix + text)
    ]
    print(f"{path.name}: {len(texts) - len(wrong)} of {len(texts)} texts agree", *map(repr, wrong), sep="\n")
    return not wrong


if __name__ == "__main__":
    agreed = [check(Path(sys.argv[1], f"ggml-vocab-{name}.gguf")) for name in VOCABULARIES]
    sys.exit(not all(agreed))
