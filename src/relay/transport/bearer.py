"""An API key as a client sends it."""

import string


def bare_key(key: str | None) -> str | None:
    """A file may leave a line's end or a byte order mark on it, which no header can carry.

    Raises ValueError, which does not show the key.
    """
    if (key := key and key.strip(f"{string.whitespace}\ufeff")) and not (key.isascii() and key.isprintable()):
        raise ValueError("an API key is one line of plain ASCII; copy it again")
    return key
