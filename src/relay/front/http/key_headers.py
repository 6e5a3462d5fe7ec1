"""Where a request carries its API key."""

from starlette.datastructures import Headers

from relay.gateway.protocol.messages import Keys


def keys_in(headers: Headers) -> Keys:
    """OpenAI's clients send a bearer token, and Anthropic's a header of their own."""
    scheme, _, bearer = headers.get("authorization", "").partition(" ")
    given = (bearer if scheme.lower() == "bearer" else "", headers.get("x-api-key", ""))
    return tuple(key for each in given if (key := each.strip()))
