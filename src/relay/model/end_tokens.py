"""Which tokens end a turn. The rule is the same whichever format a model comes in."""

from collections.abc import Collection, Iterable

# Models end a turn or a text with these, and their files seldom list them all.
END_OF_TURN = {
    "<|endoftext|>",
    "<|im_end|>",
    "<|eot_id|>",
    "<|eom_id|>",
    "<|end_of_text|>",
    "<end_of_turn>",
    "<eos>",
    "<|return|>",
    "<|call|>",
    "<\uff5cend\u2581of\u2581sentence\uff5c>",
    "[e~[",
    "[EOS]",
    "[EOT]",
}
END_IF_SPECIAL = "</s>"  # To Qwen and Gemma it is only HTML.


def end_tokens(
    listed: Iterable[int | None], texts: Iterable[tuple[int, str]], special: Collection[int], vocabulary: int
) -> tuple[int, ...]:
    """Those that the files list, and those whose text says so. No model writes one beyond its vocabulary."""
    named = (
        token for token, text in texts if text in END_OF_TURN or (text == END_IF_SPECIAL and token in special)
    )
    return tuple(
        sorted({token for token in (*listed, *named) if token is not None and 0 <= token < vocabulary})
    )
