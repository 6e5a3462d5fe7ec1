"""The URLs of an operator's etcd. Relay cannot log in to one, and never repeats a password."""

import re

from relay.errors import UserError

NO_LOGIN = "Relay cannot log in to etcd. Give it one without users, or leave out --etcd to use its own"


def parse_urls(text: str) -> tuple[str, ...]:
    """Raises UserError. They go to every machine, in the cluster's spec."""
    if "@" in text:
        raise UserError(f"--etcd has a user or a password in it, but {NO_LOGIN}")
    return tuple(filter(None, text.split(",")))


def without_login(url: str) -> str:
    """For one that was stored with a login."""
    return re.sub(r"^(\w+://)?.*@", r"\1", url)
