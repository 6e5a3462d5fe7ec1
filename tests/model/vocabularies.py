"""Small tokenizers of each kind."""

from tokenizers import AddedToken, Tokenizer, decoders, models, normalizers

from relay.model.checkpoint import TOY
from relay.model.gguf.tokenizer import SPACE


def byte_level():
    tokenizer = Tokenizer.from_file(str(TOY / "tokenizer.json"))
    tokenizer.add_tokens(["<think>", "é ☃"])
    return tokenizer


def sentencepiece(*, is_gemmas):
    """Gemma's lists its runs of spaces, tabs and newlines as added tokens. Llama's adds a leading space."""
    runs = [SPACE * 2, SPACE * 4, "\t\t", "\n"]
    pieces = [
        "<unk>",
        "<eos>",
        *(f"<0x{byte:02X}>" for byte in range(256)),
        SPACE,
        *runs,
        *"abcdefghijklmnopé",
    ]
    merges = [(SPACE, SPACE), (SPACE * 2, SPACE * 2)]
    tokenizer = Tokenizer(
        models.BPE({piece: at for at, piece in enumerate(pieces)}, merges, byte_fallback=True)
    )
    steps = [decoders.Replace(SPACE, " "), decoders.ByteFallback(), decoders.Fuse()]
    tokenizer.add_special_tokens(pieces[:2])
    if is_gemmas:
        tokenizer.normalizer = normalizers.Replace(" ", SPACE)
        tokenizer.add_tokens([AddedToken(run, normalized=False) for run in runs])
    else:
        tokenizer.normalizer = normalizers.Sequence(
            [normalizers.Prepend(SPACE), normalizers.Replace(" ", SPACE)]
        )
        steps.append(decoders.Strip(" ", 1))
    tokenizer.decoder = decoders.Sequence(steps)
    return tokenizer
