"""Rebuilds a tokenizer from a GGUF file's fields, as `gguf.vocabulary` gives them."""

import base64

from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, processors

from relay.model.errors import CheckpointError, lacks_field
from relay.model.gguf.vocabulary import CONTROL, NORMAL, PREFIX, UNKNOWN, USER_DEFINED, Fields
from relay.model.token_bytes import piece_of

SPECIAL_TOKENS = {"bos_token": "bos", "eos_token": "eos", "pad_token": "padding", "unk_token": "unknown"}
MAX_PIECE_CHARS = 256  # Finding a longer piece's merges would take time as the square of its length.
SPACE = "\u2581"  # SentencePiece's.
# The file only names the way its text is split before merging. Most ways are one of two patterns.
_CONTRACTION, _NO_LETTER, _SPACES = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)",
    r"[^\r\n\p{L}\p{N}]?",
    r"\s*[\r\n]+|\s+(?!\S)|\s+",
)
_DIGIT, _DIGITS = r"\p{N}", r"\p{N}{1,3}"


def _by_words(digits: str, letters: str = r"\p{L}") -> str:
    return rf"{_CONTRACTION}|{_NO_LETTER}[{letters}]+|{digits}| ?[^\s{letters}\p{{N}}]+[\r\n]*|{_SPACES}"


def _by_capitals(digits: str, ending: str = f"{_CONTRACTION}?", but: str = "", slash: str = "/") -> str:
    upper, lower = (rf"[{case}\p{{Lm}}\p{{Lo}}\p{{M}}{but}]" for case in (r"\p{Lu}\p{Lt}", r"\p{Ll}"))
    words = f"{_NO_LETTER}{upper}*{lower}+{ending}|{_NO_LETTER}{upper}+{lower}*{ending}"
    return rf"{words}|{digits}| ?[^\s\p{{L}}\p{{N}}]+[\r\n{slash}]*|{_SPACES}"


SPLITS = {
    "llama-bpe": [_by_words(_DIGITS)],
    "glm4": [_by_words(_DIGITS)],
    "dbrx": [_by_words(_DIGITS)],
    "qwen2": [_by_words(_DIGIT)],
    "stablelm2": [_by_words(_DIGIT)],
    "qwen35": [_by_words(_DIGIT, r"\p{L}\p{M}")],
    "gpt-4o": [_by_capitals(_DIGITS)],
    "minimax-m2": [_by_capitals(_DIGITS)],
    "tekken": [_by_capitals(_DIGIT, ending="")],
    "kimi-k2": [r"\p{Han}+|" + _by_capitals(_DIGITS, but=r"&&[^\p{Han}]", slash="")],
    "deepseek-v3": [
        _DIGITS,
        "[\u4e00-\u9fa5\u3040-\u30ff]+",
        r"[!-/:-@\[-`{-~][A-Za-z]+|[^\r\n\p{L}\p{P}\p{S}]?[\p{L}\p{M}]+| ?[\p{P}\p{S}]+[\r\n]*|" + _SPACES,
    ],
}
# llama.cpp's converter names a split for the first model in which it met that vocabulary.
_OTHER_NAMES = {
    "llama-bpe": ("llama3", "llama-v3", "falcon3", "falcon-h1", "midm-2.0", "lfm2", "jina-v5-nano"),
    "glm4": ("glm5", "smaug-bpe"),  # The second is Llama 3's, where it adds no first token.
    "dbrx": ("chatglm-bpe",),
    "qwen2": ("deepseek-r1-qwen", "megrez", "kormo", "f2llmv2", "domyn-edge"),
    "stablelm2": ("hunyuan", "solar-open", "grok-2"),
    "gpt-4o": ("llama4", "kanana2", "talkie", "inkling2"),
    "tekken": ("pixtral", "nemotron-3.5-embed"),
    "deepseek-v3": ("hunyuan-dense", "joyai-llm", "hy_v4"),
    "gpt-2": ("phi-2", "gigachat", "a.x-4.0", "mellum", "exaone4", "mpt", "olmo", "jais", "trillion"),
    "smollm": ("starcoder", "refact", "command-r", "codeshell", "exaone", "minerva-7b", "mellum2"),
}
SYNONYMS = {other: name for name, others in _OTHER_NAMES.items() for other in others}
GPT2_SPLITS = ("gpt-2", "smollm")
WHOLE_WORDS_FIRST = ("llama-bpe", "glm4", "gpt-4o", "tekken", "kimi-k2")  # As `tiktoken` takes them.
COMPOSED = ("qwen2", "qwen35", "minimax-m2")


def special_tokens(fields: Fields) -> dict[str, str]:
    ids = {name: fields.get(f"{field}_token_id") for name, field in SPECIAL_TOKENS.items()}
    return {name: fields["tokens"][token] for name, token in ids.items() if token is not None}


def build_tokenizer(fields: Fields) -> Tokenizer:
    vocabulary = {text: token for token, text in enumerate(fields["tokens"])}
    for token, text in enumerate(fields["tokens"]):
        # `tokenizers` keeps one id for each text, so what the model meant by the other would vanish.
        if vocabulary[text] != token and fields["token_type"][token] in (NORMAL, USER_DEFINED):
            raise CheckpointError(f"the GGUF tokenizer has {text!r} as both {token} and {vocabulary[text]}")
    if "model" not in fields:
        raise lacks_field(PREFIX + "model")
    is_sentencepiece = fields["model"] == "llama"
    tokenizer = _sentencepiece(fields, vocabulary) if is_sentencepiece else _byte_level(fields, vocabulary)
    added = [
        AddedToken(text, special=kind != USER_DEFINED, normalized=False)
        for text, kind in zip(fields["tokens"], fields["token_type"], strict=True)
        if kind in (CONTROL, UNKNOWN, USER_DEFINED)
    ]
    tokenizer.add_tokens(added)
    if fields.get("add_bos_token", is_sentencepiece or _split(fields) in ("llama-bpe", "tekken")):
        if "bos_token_id" not in fields:
            raise CheckpointError(f"the model starts each text with a token, but has no {PREFIX}bos_token_id")
        first = {
            "id": "bos",
            "ids": [fields["bos_token_id"]],
            "tokens": [special_tokens(fields)["bos_token"]],
        }
        tokenizer.post_processor = processors.TemplateProcessing(single="bos $A", special_tokens=[first])
    return tokenizer


def from_tiktoken(ranks: bytes, added: dict[int, Fields], count: int) -> Tokenizer:
    """Kimi's folders have these, and `added_tokens_decoder`, in place of a `tokenizer.json`."""
    tokens = [piece_of(base64.b64decode(line.split()[0])) for line in ranks.splitlines()]
    kinds = [NORMAL] * len(tokens) + [CONTROL] * (count - len(tokens))
    tokens += [
        added.get(at, {}).get("content", f"<|reserved_token_{at}|>") for at in range(len(tokens), count)
    ]
    return build_tokenizer({"model": "gpt2", "pre": "kimi-k2", "tokens": tokens, "token_type": kinds})


def _split(fields: Fields) -> str:
    return str(SYNONYMS.get(name := fields.get("pre", ""), name))


def _byte_level(fields: Fields, vocabulary: dict[str, int]) -> Tokenizer:
    if not (split := _split(fields)):
        raise CheckpointError(
            "the GGUF file has no tokenizer.ggml.pre, which says how text is split: convert the model anew"
        )
    if fields["model"] != "gpt2" or split not in (*SPLITS, *GPT2_SPLITS):
        known = ", ".join(["SentencePiece", *SPLITS, *GPT2_SPLITS])
        raise CheckpointError(
            f"the GGUF tokenizer {fields['model']}/{split} is not supported: Relay reads {known}"
        )
    merges = _listed_merges(fields.get("merges", []), vocabulary) or _merges(fields["tokens"], vocabulary)
    tokenizer = Tokenizer(models.BPE(vocabulary, merges, ignore_merges=split in WHOLE_WORDS_FIRST))
    steps: list[pre_tokenizers.PreTokenizer] = [
        pre_tokenizers.Split(Regex(each), "isolated") for each in SPLITS.get(split, ())
    ]
    if split == "smollm":
        steps.append(pre_tokenizers.Digits(individual_digits=True))
    if fields.get("normalizer.nfc", split in COMPOSED):
        tokenizer.normalizer = normalizers.NFC()
    steps.append(pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=split in GPT2_SPLITS))
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)
    tokenizer.decoder = decoders.ByteLevel()
    return tokenizer


def _listed_merges(listed: list[str], vocabulary: dict[str, int]) -> list[tuple[str, str]]:
    """A pruned vocabulary may keep merges of tokens that it no longer has."""
    halves = (merge.partition(" ")[::2] for merge in listed)
    return [(left, right) for left, right in halves if {left, right, left + right} <= vocabulary.keys()]


def _merges(best_first: list[str], vocabulary: dict[str, int]) -> list[tuple[str, str]]:
    """Where none are listed, any two pieces that make a third may merge."""
    halves = (
        (text[:cut], text[cut:]) for text in best_first for cut in range(1, min(len(text), MAX_PIECE_CHARS))
    )
    return [(left, right) for left, right in halves if left in vocabulary and right in vocabulary]


def _sentencepiece(fields: Fields, vocabulary: dict[str, int]) -> Tokenizer:
    merges = _merges(sorted(vocabulary, key=lambda text: -fields["scores"][vocabulary[text]]), vocabulary)
    tokenizer = Tokenizer(models.BPE(vocabulary, merges, byte_fallback=True))
    prefixed = fields.get("add_space_prefix", True)
    tokenizer.normalizer = normalizers.Sequence(
        [normalizers.NFC()] * fields.get("normalizer.nfc", False)
        + [normalizers.Prepend(SPACE)] * prefixed
        + [normalizers.Replace(" ", SPACE)]
    )
    tokenizer.decoder = decoders.Sequence(
        [
            decoders.Replace(SPACE, " "),
            decoders.ByteFallback(),
            decoders.Fuse(),
            decoders.Strip(" ", int(prefixed)),
        ]
    )
    return tokenizer
