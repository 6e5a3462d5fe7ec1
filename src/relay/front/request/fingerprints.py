"""A `system_fingerprint` may end with the size of the KV cache that its answer began under."""

_BEFORE_SIZE = "_cut"


def fingerprint_with_cut(fingerprint: str, cut_to: int | None) -> str:
    return f"{fingerprint}{_BEFORE_SIZE}{cut_to}" if cut_to else fingerprint


def without_cut(fingerprint: str) -> str:
    return fingerprint.partition(_BEFORE_SIZE)[0]


def cut_in_fingerprint(fingerprint: str) -> int | None:
    size = fingerprint.partition(_BEFORE_SIZE)[2]
    return int(size) if size.isdecimal() and len(size) < 10 else None
