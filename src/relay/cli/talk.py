"""`relay complete` and `relay chat`: the client, at a terminal."""

import sys
import time
from collections.abc import Iterable, Iterator
from io import TextIOWrapper
from typing import TYPE_CHECKING, Annotated, cast

from typer import Argument, Option, secho

from relay.cli.common.client_options import DEFAULT_URL, ApiKey, Urls
from relay.errors import UserError
from relay.system.user_files import decoded

if TYPE_CHECKING:
    from relay.client import Chunk

MaxTokens = Annotated[int, Option(min=1)]
Temperature = Annotated[float, Option(min=0)]
Seed = Annotated[int | None, Option(help="Default: the gateway draws one.")]
Speculate = Annotated[bool, Option(help="The output is the same either way.")]
Patience = Annotated[float, Option(min=0, help="How long to keep trying when no gateway will serve.")]

PATIENCE_S = 10.0
STANDARD_INPUT = "standard input"


def complete(
    prompt: Annotated[str | None, Argument(help="Default: standard input.")] = None,
    urls: Urls = DEFAULT_URL,
    max_tokens: MaxTokens = 128,
    temperature: Temperature = 0.7,
    seed: Seed = None,
    speculate: Speculate = True,
    patience_s: Patience = PATIENCE_S,
    api_key: ApiKey = None,
) -> None:
    """Stream the continuation of a prompt. If its gateway dies, it goes on at the next."""
    from relay.client import Client

    options = _options(max_tokens, temperature, seed, speculate)
    with Client(urls.split(","), api_key, patience_s=patience_s) as client:
        text = (
            decoded(sys.stdin.buffer.read(), STANDARD_INPUT)
            if prompt is None
            else _typed(prompt, "the prompt")
        )
        _show(client.complete(text, **options))


def chat(
    urls: Urls = DEFAULT_URL,
    system: Annotated[str | None, Option(help="A system message.")] = None,
    max_tokens: MaxTokens = 512,
    temperature: Temperature = 0.7,
    seed: Seed = None,
    speculate: Speculate = True,
    patience_s: Patience = PATIENCE_S,
    api_key: ApiKey = None,
) -> None:
    """Chat with the model, a line at a time. Ctrl-D ends it."""
    from relay.client import Client

    options = _options(max_tokens, temperature, seed, speculate)
    messages = [{"role": "system", "content": _typed(system, "--system")}] if system else []
    with Client(urls.split(","), api_key, patience_s=patience_s) as client:
        for line in _lines():
            messages.append({"role": "user", "content": line})
            messages.append({"role": "assistant", "content": _show(client.chat(messages, **options))})


def _options(max_tokens: int, temperature: float, seed: int | None, speculate: bool) -> dict[str, object]:
    speculation = "on" if speculate else "off"
    return {"max_tokens": max_tokens, "temperature": temperature, "seed": seed, "speculation": speculation}


def _typed(text: str, source: str) -> str:
    return decoded(text.encode(errors="surrogateescape"), source)


def _lines() -> Iterator[str]:
    cast(TextIOWrapper, sys.stdin).reconfigure(errors="surrogateescape")  # So that `decoded` is the judge.
    while True:
        try:
            line = input("> " if sys.stdin.isatty() else "")
        except EOFError:
            return
        yield _typed(line, STANDARD_INPUT).removesuffix("\r")


def _show(stream: Iterable["Chunk"]) -> str:
    """The text goes to standard output and the figures to standard error, so a pipe gets only the text."""
    from relay.client import RelayError

    started_s = time.monotonic()
    chunks = []
    try:
        for chunk in stream:
            print(chunk.text, end="", flush=True)
            chunks.append(chunk)
    except RelayError as error:
        raise UserError(str(error)) from None
    tokens, elapsed_s = sum(len(chunk.token_ids) for chunk in chunks), time.monotonic() - started_s
    speed = f"{tokens} tokens in {elapsed_s:.1f} s, {tokens / elapsed_s:.1f} a second"
    secho(f"\n[{speed}; seed {chunks[-1].seed}]", err=True, dim=True)
    if chunks[-1].finish_reason == "length":
        secho("[cut short by --max-tokens, or by the end of the context]", err=True, fg="yellow")
    return "".join(chunk.text for chunk in chunks)
