"""`/tokenize` and `/detokenize`, as both vLLM and llama.cpp have them."""

from typing import Annotated

from pydantic import Field

from relay.front.body.bodies import Conversation, Message, ModelBody, TokenIds
from relay.front.prompt.conversation import render
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.replies import Json, encode
from relay.front.request.parsed_request import DirectReply
from relay.gateway.errors import bad_field


class TokenizeBody(Conversation):
    prompt: str | None = None
    messages: Annotated[list[Message], Field(fail_fast=True)] = []
    return_token_strs: bool = False

    content: str | None = None  # From here on, llama.cpp's.
    add_special: bool = False
    parse_special: bool = True
    with_pieces: bool = False


class DetokenizeBody(ModelBody):
    tokens: TokenIds


def tokenize(body: TokenizeBody, model: ServedModel, tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    if (body.prompt is not None) + (body.content is not None) + bool(body.messages) != 1:
        raise bad_field("prompt", "send one of this, messages or content")
    if body.content is not None:
        text = body.content if body.parse_special else model.escaped(body.content)
        tokens = model.encode(text, add_special_tokens=body.add_special)
    elif body.prompt is None:
        tokens = render(body, model, tenant).tokens
    else:
        adds = body.add_special_tokens or "add_special_tokens" not in body.model_fields_set
        tokens = model.encode(body.prompt, add_special_tokens=adds)
    answer: Json = {"count": len(tokens), "tokens": tokens}
    if body.with_pieces:
        answer["tokens"] = [{"id": token, "piece": _piece(model.token_bytes[token])} for token in tokens]
    if body.return_token_strs:
        answer["token_strs"] = [
            model.token_bytes[token].decode(errors="backslashreplace") for token in tokens
        ]
    return DirectReply(encode(answer), tells_context=True)


def _piece(token: bytes) -> str | list[int]:
    try:
        return token.decode()
    except UnicodeDecodeError:
        return list(token)


def detokenize(body: DetokenizeBody, model: ServedModel, _tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    model.check_tokens("tokens", body.tokens)
    return DirectReply(encode(dict.fromkeys(("prompt", "content"), model.decode(body.tokens))))
