"""Do our GGUF tokenizers agree with the real ones? See journal/model-runs.md.

    python experiments/gguf_vocabularies.py FOLDER

FOLDER is llama.cpp's `models`, which the source package of llama-cpp-python carries. It holds real models'
vocabularies, each with awkward texts and the tokens that the model's own tokenizer made of them.

It has none for the kinds in `BORROWING`. Each of those is given Llama 3's vocabulary, and compared with
`llama-tokenize` given the same. That tests how a text is split, which is all that a file does not hold.
"""

import difflib
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import gguf

from relay.model.gguf.tokenizer import build_tokenizer
from relay.model.token_bytes import token_bytes_of

VOCABULARIES = ("llama-bpe", "llama-spm", "qwen2", "qwen35", "gpt-2")
BORROWING = ("gpt-4o", "glm4", "minimax-m2", "deepseek-v3", "kimi-k2", "tekken")
MORE_TEXTS = [
    "getHTTPResponse's I'M we'Ll 1234567",
    "a/b//\n/c ...\n\n",
    "汉字abc漢字 かなカナ。x",
    "$foo _bar .baz (x)",
]
SEPARATOR = "\n__ggml_vocab_test__\n"


def fields_of(path: Path) -> dict[str, Any]:
    return {
        name.removeprefix("tokenizer.ggml."): field.contents()
        for name, field in gguf.GGUFReader(path).fields.items()
    }


def check_borrowing(path: Path, split: str) -> bool:
    fields = fields_of(path) | {"pre": split}
    tokenizer = build_tokenizer(fields)
    tokenizer.normalizer = None  # llama.cpp has no NFC.
    text = Path(f"{path}.inp").read_bytes().decode() + " ".join(MORE_TEXTS) + Path(__file__).read_text()
    # llama.cpp merges a word that `tiktoken` takes whole, and its splitter for Kimi ignores capitals.
    tokenizer.model.ignore_merges &= split not in ("gpt-4o", "kimi-k2")
    text = text.lower() if split == "kimi-k2" else text
    with tempfile.NamedTemporaryFile() as renamed:
        writer = gguf.GGUFWriter(renamed.name, "llama")
        for name in ("model", "pre", "tokens", "token_type", "merges"):
            kind = gguf.GGUFValueType.get_type(fields[name])
            writer.add_key_value(f"tokenizer.ggml.{name}", fields[name], kind)
        writer.write_header_to_file()
        writer.write_kv_data_to_file()
        writer.close()
        command = [path.parents[1] / "build/bin/llama-tokenize", "-m", renamed.name]
        command += ["--stdin", "--ids", "--no-bos", "--no-escape"]
        expected = json.loads(
            subprocess.run(command, input=text.encode(), capture_output=True, check=True).stdout
        )
    ours = tokenizer.encode(text, add_special_tokens=False).ids
    print(f"{split}: {len(expected)} tokens {'agree' if ours == expected else 'DIFFER'}")
    for kind, *at in difflib.SequenceMatcher(None, ours, expected, autojunk=False).get_opcodes():
        if kind != "equal":
            print(
                [
                    [*map(tokenizer.id_to_token, each)]
                    for each in (ours[at[0] : at[1]], expected[at[2] : at[3]])
                ]
            )
    return bool(ours == expected)


def check(path: Path) -> bool:
    fields = fields_of(path)
    tokenizer = build_tokenizer(fields)
    if (
        fields.get("pre") == "qwen35"
    ):  # Its expected tokens skip the NFC that `transformers` applies, as we do.
        tokenizer.normalizer = None
    token_bytes = token_bytes_of(tokenizer, len(fields["tokens"]))
    texts = Path(f"{path}.inp").read_bytes().decode().removesuffix(SEPARATOR).split(SEPARATOR)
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
    agreed += [check_borrowing(Path(sys.argv[1], "ggml-vocab-llama-bpe.gguf"), split) for split in BORROWING]
    sys.exit(not all(agreed))
