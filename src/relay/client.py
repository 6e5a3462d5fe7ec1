"""A small client whose streams outlive their gateway.

    with Client(["http://sydney:8000", "http://perth:8000"]) as client:
        for chunk in client.complete("def main(", max_tokens=200):
            print(chunk.text, end="")

Output is a function of the request and its seed, so the tokens received so far are a complete
checkpoint. When a stream breaks, the client sends them to another gateway, which goes on from there.
"""

import copy
import itertools
import json
import random
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, Self

import httpx

from relay.transport.bearer import bare_key
from relay.transport.http_client import client_for

CONNECT_S = 3.0
STATUS_S = 40.0  # A queued stream has its 200 within 25 s. Asking again would put it at the back.
SILENCE_S = 15.0  # After that, a live gateway sends something every five seconds, even in a stall.
RETRY_PAUSE_S = 1.0  # After every gateway has been tried.
PATIENCE_S = 120.0

_WORTH_RETRYING = (429, 502, 503, 504)  # From a proxy. A gateway says so itself.
_FINAL_IN_LAST_RELEASE = ("invalid_tool_call", "invalid_output", "grammar_too_costly", "harmful")


class RelayError(Exception):
    """A gateway refused the request, or none would go on with it."""


class _Broken(Exception):
    """This gateway cannot go on; another may."""


class _OtherModel(_Broken):
    """This gateway would write other tokens, as one of another release may."""


@dataclass(frozen=True, slots=True)
class Chunk:
    text: str
    token_ids: Sequence[int]
    finish_reason: str | None
    seed: int
    system_fingerprint: str
    reasoning: str = ""
    # Pieces to join by their `index`. Run none before the `finish_reason` "tool_calls" has come,
    # or "function_call" if the request had the older `functions`.
    tool_calls: Sequence[Mapping[str, Any]] = ()
    logprobs: Mapping[str, Any] | None = None
    trace: Sequence[Mapping[str, Any]] = ()
    usage: Mapping[str, Any] | None = None  # So far and over every resume, if `stream_options` asks for it.
    id: str | None = None  # The answer's, through every resume.
    steered: Sequence[int] = ()  # Under a schema, the offsets in the output of the tokens that Relay chose.


class Client:
    def __init__(
        self,
        urls: str | Sequence[str],
        api_key: str | None = None,
        *,
        patience_s: float = PATIENCE_S,
        trust_env: bool = True,
        verify: bool = True,
    ) -> None:
        """A broken stream is given up once no gateway has taken it further for `patience_s`.

        `trust_env` and `verify` are as in httpx, except that a gateway on loopback is never proxied.
        """
        self._urls = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        # After the first, each client has its own order, so a lost gateway's clients spread over the rest.
        self._urls[1:] = random.sample(self._urls[1:], len(self._urls[1:]))
        if not self._urls:
            raise ValueError("a client needs at least one gateway's URL")
        self._patience_s = patience_s
        self._preferred = 0  # The gateway that last worked.
        connect = partial(
            client_for,
            headers={"Authorization": f"Bearer {key}"} if (key := bare_key(api_key)) else {},
            timeout=httpx.Timeout(STATUS_S, connect=CONNECT_S),
            limits=httpx.Limits(max_connections=None),
            trust_env=trust_env,
            verify=verify,
        )
        self._http = {url: connect(url) for url in self._urls}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        for http in self._http.values():
            http.close()

    def complete(self, prompt: str | Sequence[int], **options: object) -> Iterator[Chunk]:
        """Stream one choice from /v1/completions. The options are that route's fields."""
        if not isinstance(prompt, str) and not all(isinstance(token, int) for token in prompt):
            raise ValueError("the client streams one prompt: text, or its token ids")
        return self._stream("/v1/completions", _streamed({"prompt": prompt, **options}))

    def chat(self, messages: Sequence[Mapping[str, object]], **options: object) -> Iterator[Chunk]:
        """Stream one choice from /v1/chat/completions. The options are that route's fields."""
        return self._stream("/v1/chat/completions", _streamed({"messages": messages, **options}))

    def _stream(self, path: str, body: dict[str, Any]) -> Iterator[Chunk]:
        received: list[int] = []
        give_up_s: float | None = None
        with_other_models: set[int] = set()
        usage: Mapping[str, Any] | None = None
        for tries in itertools.count(1):
            gateway = self._preferred
            try:
                tokenless: list[Chunk] = []  # Such as a prompt's scores, which a retry would send again.
                for chunk in _on_top_of(usage or {}, self._read(self._urls[gateway], path, body)):
                    received += chunk.token_ids
                    names = {"id": chunk.id, "system_fingerprint": chunk.system_fingerprint}
                    body = {"resume": None, **body}  # A full gateway looks for it only at the start.
                    body |= {"seed": chunk.seed, "resume": {"token_ids": received, **names}}
                    give_up_s = None if chunk.token_ids else give_up_s
                    usage = chunk.usage if chunk.token_ids else usage  # With no token, nothing is billed.
                    if chunk.token_ids or chunk.finish_reason:
                        yield from (*tokenless, chunk)
                        tokenless.clear()
                    elif chunk.trace or any((chunk.logprobs or {}).values()):
                        tokenless.append(chunk)
                return
            except (_Broken, httpx.TransportError) as failure:
                if isinstance(failure, _OtherModel):
                    with_other_models.add(gateway)
                if len(with_other_models) == len(self._urls):
                    raise RelayError(str(failure)) from None
                give_up_s = give_up_s or time.monotonic() + self._patience_s
                self._preferred = (gateway + 1) % len(self._urls)
                if tries % len(self._urls) == 0:
                    if time.monotonic() >= give_up_s:
                        last = f"{self._urls[gateway]}: {failure}"
                        raise RelayError(f"No gateway would serve; {last}") from None
                    time.sleep(RETRY_PAUSE_S)

    def _read(self, url: str, path: str, body: Mapping[str, object]) -> Iterator[Chunk]:
        # UTF-8 cannot carry half a character, but Python's escape for one is also JSON's.
        content = json.dumps(body, ensure_ascii=False, separators=(",", ":")).encode(
            errors="backslashreplace"
        )
        headers = {"Content-Type": "application/json"}
        with self._http[url].stream("POST", url + path, content=content, headers=headers) as response:
            if response.status_code != 200:
                raise _refusal(response)
            response.request.extensions["timeout"]["read"] = SILENCE_S
            for event in (events := _events(response)):
                for choice in event["choices"]:
                    if choice["finish_reason"] and body.get("prediction") and _asks_for_usage(body):
                        event["usage"] = _last_usage(events)
                    yield _chunk(event, choice)
                    if choice["finish_reason"]:
                        return
        raise _Broken("the stream was cut short")


def _chunk(event: Mapping[str, Any], choice: Mapping[str, Any]) -> Chunk:
    delta = choice.get("delta", {})
    older_call = delta.get("function_call")
    return Chunk(
        choice.get("text") or delta.get("content", ""),
        choice["token_ids"],
        choice["finish_reason"],
        event["seed"],
        event["system_fingerprint"],
        delta.get("reasoning", ""),
        [{"index": 0, "function": older_call}] if older_call else delta.get("tool_calls", ()),
        choice.get("logprobs"),
        choice.get("trace", ()),
        event.get("usage"),
        event.get("id"),
        choice.get("steered", ()),
    )


def _streamed(fields: Mapping[str, Any]) -> dict[str, Any]:
    """It shares nothing with the caller, who may add to a conversation while its reply is being resumed."""
    if fields.get("n") not in (None, 1) or fields.get("resume") is not None:
        raise ValueError("the client streams one choice, and resumes it by itself")
    body = {**fields, "stream": True, "return_token_ids": True}
    if _asks_for_usage(fields):
        body["stream_options"] = {**fields["stream_options"], "continuous_usage_stats": True}
    return copy.deepcopy(body)


def _asks_for_usage(body: Mapping[str, Any]) -> bool:
    return bool((body.get("stream_options") or {}).get("include_usage"))


def _on_top_of(earlier: Mapping[str, Any], chunks: Iterator[Chunk]) -> Iterator[Chunk]:
    """Each request is billed by itself, so an answer's usage is the sum of its requests'."""
    for chunk in chunks:
        yield replace(chunk, usage=_added(earlier, chunk.usage)) if chunk.usage else chunk


def _added(earlier: Mapping[str, Any], usage: Mapping[str, Any]) -> dict[str, Any]:
    total = dict(earlier)
    for name, count in usage.items():
        is_nested = isinstance(count, Mapping)
        total[name] = _added(earlier.get(name, {}), count) if is_nested else earlier.get(name, 0) + count
    return total


def _last_usage(events: Iterator[dict[str, Any]]) -> dict[str, Any]:
    """Only this one counts predicted tokens."""
    for event in events:
        if not event["choices"] and event.get("usage"):
            return dict(event["usage"])
    raise _Broken("the stream was cut short")


def _events(response: httpx.Response) -> Iterator[dict[str, Any]]:
    """Raises at an error."""
    # Not `iter_lines`: it also splits at Unicode's line separators, which a token may hold.
    unfinished = b""
    for received in response.iter_bytes():
        *lines, unfinished = (unfinished + received).split(b"\n")
        for line in lines:
            if line.startswith(b"data: {"):
                event = json.loads(line.removeprefix(b"data: "))
                if "error" in event:
                    raise _failure(event["error"], event["error"].get("code") not in _FINAL_IN_LAST_RELEASE)
                yield event


def _refusal(response: httpx.Response) -> Exception:
    should_retry = response.status_code in _WORTH_RETRYING
    try:
        return _failure(json.loads(response.read())["error"], should_retry)
    except (ValueError, KeyError, TypeError):  # It came from a proxy.
        return _failure({"message": f"{response.status_code} {response.reason_phrase}"}, should_retry)


def _failure(error: Mapping[str, Any], should_retry: bool) -> Exception:
    """`should_retry` holds unless the error says otherwise."""
    message = error["message"]
    if error.get("code") == "fingerprint_mismatch":
        return _OtherModel(message)
    return _Broken(message) if error.get("should_retry", should_retry) else RelayError(message)
