"""Rebuilds a tokenizer from a GGUF file's `tokenizer.ggml.*` fields, named without that prefix."""

from typing import Any

from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, processors

from relay.model.errors import CheckpointError

Fields = dict[str, Any]

SPECIAL_TOKENS = {"bos_token": "bos", "eos_token": "eos", "pad_token": "padding", "unk_token": "unknown"}
UNKNOWN, CONTROL, USER_DEFINED = 2, 3, 4  # Of `token_type`.
MAX_PIECE_CHARS = 256  # Finding a longer piece's merges would take time as the square of its length.
SPACE = "\u2581"  # SentencePiece's.
# The file only names the way its text is split before merging. Llama 3's and Qwen2's differ in their digits.
# Qwen3.5's also counts marks as letters.
SPLIT = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?[%(letters)s]+|%(digits)s"
    r"| ?[^\s%(letters)s\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
SPLITS = {
    "llama-bpe": SPLIT % {"letters": r"\p{L}", "digits": r"\p{N}{1,3}"},
    "qwen2": SPLIT % {"letters": r"\p{L}", "digits": r"\p{N}"},
    "qwen35": SPLIT % {"letters": r"\p{L}\p{M}", "digits": r"\p{N}"},
}
GPT2_SPLITS = ("gpt-2", "smollm")


def special_tokens(fields: Fields) -> dict[str, str]:
    ids = {name: fields.get(f"{field}_token_id") for name, field in SPECIAL_TOKENS.items()}
    return {name: fields["tokens"][token] for name, token in ids.items() if token is not None}


def build_tokenizer(fields: Fields) -> Tokenizer:
    vocabulary = {text: token for token, text in enumerate(fields["tokens"])}
    is_sentencepiece = fields["model"] == "llama"
    tokenizer = _sentencepiece(fields, vocabulary) if is_sentencepiece else _byte_level(fields, vocabulary)
    added = [
        AddedToken(text, special=kind != USER_DEFINED, normalized=False)
        for text, kind in zip(fields["tokens"], fields["token_type"], strict=True)
        if kind in (CONTROL, UNKNOWN, USER_DEFINED)
    ]
    tokenizer.add_tokens(added)
    if fields.get("add_bos_token", is_sentencepiece or fields.get("pre") == "llama-bpe"):
        first = {
            "id": "bos",
            "ids": [fields["bos_token_id"]],
            "tokens": [special_tokens(fields)["bos_token"]],
        }
        tokenizer.post_processor = processors.TemplateProcessing(single="bos $A", special_tokens=[first])
    return tokenizer


def _byte_level(fields: Fields, vocabulary: dict[str, int]) -> Tokenizer:
    split = fields.get("pre", "gpt-2")
    if fields["model"] != "gpt2" or split not in (*SPLITS, *GPT2_SPLITS):
        known = ", ".join(["SentencePiece", *SPLITS, *GPT2_SPLITS])
        raise CheckpointError(
            f"the GGUF tokenizer {fields['model']}/{split} is not supported: Relay reads {known}"
        )
    merges = [tuple(merge.split(" ")) for merge in fields["merges"]]
    tokenizer = Tokenizer(models.BPE(vocabulary, merges, ignore_merges=split == "llama-bpe"))
    steps: list[pre_tokenizers.PreTokenizer] = []
    if split in SPLITS:
        steps.append(pre_tokenizers.Split(Regex(SPLITS[split]), "isolated"))
    if split == "smollm":
        steps.append(pre_tokenizers.Digits(individual_digits=True))
    if split.startswith("qwen"):
        tokenizer.normalizer = normalizers.NFC()
    steps.append(pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=split in GPT2_SPLITS))
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)
    tokenizer.decoder = decoders.ByteLevel()
    return tokenizer


def _sentencepiece(fields: Fields, vocabulary: dict[str, int]) -> Tokenizer:
    """It lists no merges: any two pieces that make a third may merge, the best-scored result first."""
    best_first = sorted(vocabulary, key=lambda text: -fields["scores"][vocabulary[text]])
    halves = (
        (text[:cut], text[cut:]) for text in best_first for cut in range(1, min(len(text), MAX_PIECE_CHARS))
    )
    merges = [(left, right) for left, right in halves if left in vocabulary and right in vocabulary]
    tokenizer = Tokenizer(models.BPE(vocabulary, merges, byte_fallback=True))
    prefixed = fields.get("add_space_prefix", True)
    tokenizer.normalizer = normalizers.Sequence(
        [normalizers.Prepend(SPACE)] * prefixed + [normalizers.Replace(" ", SPACE)]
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
