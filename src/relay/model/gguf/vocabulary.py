"""Checks a GGUF file's `tokenizer.ggml.*` fields, and fills in those that llama.cpp does without."""

from collections.abc import Mapping
from typing import Any

from relay.model.entries import typed
from relay.model.errors import CheckpointError, lacks_field

Fields = dict[str, Any]

PREFIX = "tokenizer.ggml."
NORMAL, UNKNOWN, CONTROL, USER_DEFINED, UNUSED = 1, 2, 3, 4, 5  # Of `token_type`.
SENTENCEPIECES_BOS = 1
_TYPES: dict[str, Any] = {
    **dict.fromkeys(("model", "pre"), str),
    **dict.fromkeys(("tokens", "merges"), list[str]),
    **dict.fromkeys(("token_type", "eos_token_ids"), list[int]),
    **dict.fromkeys(("add_bos_token", "add_space_prefix", "normalizer.nfc"), bool),
    **{f"{role}_token_id": int for role in ("bos", "eos", "eot", "eom", "padding", "unknown")},
    "scores": list[float],
}


def vocabulary_in(file_fields: Mapping[str, Any]) -> Fields:
    """Named without the prefix. Each token has a type and a score, and each id names a token."""
    fields = {
        name: typed(PREFIX + name, file_fields[PREFIX + name], kind)
        for name, kind in _TYPES.items()
        if PREFIX + name in file_fields
    }
    if "tokens" not in fields:
        raise lacks_field(PREFIX + "tokens")
    count = len(fields["tokens"])
    for name, default in (("token_type", NORMAL), ("scores", 0.0)):
        if len(given := fields.get(name, [default] * count)) < count:
            raise CheckpointError(f"the model has {count:,} tokens, but {len(given):,} in {PREFIX}{name}")
        fields[name] = given[:count]
    for token in [token for token, text in enumerate(fields["tokens"]) if not text]:
        fields["tokens"][token], fields["token_type"][token] = f"[EMPTY_{token}]", UNUSED
    # A fine-tune may name a token that it added, and for which the model never got a row.
    fields = {n: value for n, value in fields.items() if not n.endswith("_token_id") or 0 <= value < count}
    if fields.get("model") == "llama" and count > SENTENCEPIECES_BOS:
        fields.setdefault("bos_token_id", SENTENCEPIECES_BOS)
    return fields
