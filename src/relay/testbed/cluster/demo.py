"""`relay up --demo`: the same completion with speculation off and on, streamed to the terminal."""

import time
from pathlib import Path

from rich.console import Console

from relay.client import Client, RelayError
from relay.errors import UserError
from relay.testbed.cluster import probes

TIMEOUT_S = 10.0
PROMPT = """\
    def __lt__(self, other):
        if not isinstance(other, Version):
            return NotImplemented
        return self._key < other._key

    def __le__(self, other):
        if not isinstance(other, Version):
            return NotImplemented
        return self._key <= other._key

    def __"""
REQUEST = {"max_tokens": 48, "temperature": 0.7, "seed": 1, "ignore_eos": True}


def show(console: Console, url: str, api_keys: Path | None) -> None:
    key = probes.some_key(url, api_keys)
    # The gateway is our own process, and its certificate is for the name that others know it by.
    with Client(url, key, patience_s=TIMEOUT_S, trust_env=False, verify=False) as client:
        off_tokens, off_rate = _complete(console, client, "off")
        on_tokens, on_rate = _complete(console, client, "on")
    verdict = "The same tokens" if on_tokens == off_tokens else "[red]DIFFERENT tokens[/red]"
    console.print(f"\n[bold]{verdict}, {on_rate / off_rate:.1f} times as fast.[/bold]")
    console.print("This code repeats itself, as edits do, so it is easy to draft. Fresh text gains less.\n")


def _complete(console: Console, client: Client, speculation: str) -> tuple[list[int], float]:
    """The tokens, and how many came a second."""
    console.print(f"\n[bold]Speculation {speculation}[/bold]")
    console.out(PROMPT, style="dim", end="")
    tokens: list[int] = []
    began_s = time.monotonic()
    try:
        for chunk in client.complete(PROMPT, **REQUEST, speculation=speculation):
            tokens += chunk.token_ids
            console.out(chunk.text, end="")
    except RelayError as error:
        raise UserError(f"the demonstration failed: {error}") from None
    rate = len(tokens) / (time.monotonic() - began_s)
    console.print(f"\n[cyan]{len(tokens)} tokens at {rate:.1f} a second[/cyan]")
    return tokens, rate
