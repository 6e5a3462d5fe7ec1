"""vLLM's `/tokenize` and `/detokenize`."""

from typing import Annotated

from pydantic import Field

from relay.gateway.api.bodies import Conversation, Message, ModelBody, TokenIds
from relay.gateway.api.conversation import render
from relay.gateway.api.parsed_request import DirectReply
from relay.gateway.api.replies import Json, encode
from relay.gateway.api.served_model import ServedModel
from relay.gateway.errors import bad_field


class TokenizeBody(Conversation):
    prompt: str | None = None
    messages: Annotated[list[Message], Field(fail_fast=True)] = []
    return_token_strs: bool = False


class DetokenizeBody(ModelBody):
    tokens: TokenIds


def tokenize(body: TokenizeBody, model: ServedModel, _tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    if (body.prompt is None) != bool(body.messages):
        raise bad_field("prompt", "send either this or messages")
    if body.prompt is None:
        tokens = render(body, model).tokens
    else:
        adds = body.add_special_tokens or "add_special_tokens" not in body.model_fields_set
        tokens = model.encode(body.prompt, add_special_tokens=adds)
    answer: Json = {"count": len(tokens), "max_model_len": model.context, "tokens": tokens}
    if body.return_token_strs:
        answer["token_strs"] = [
            model.token_bytes[token].decode(errors="backslashreplace") for token in tokens
        ]
    return DirectReply(encode(answer))


def detokenize(body: DetokenizeBody, model: ServedModel, _tenant: str | None) -> DirectReply:
    model.check_name(body.model)
    model.check_tokens("tokens", body.tokens)
    return DirectReply(encode({"prompt": model.decode(body.tokens)}))
