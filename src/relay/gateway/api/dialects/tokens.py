"""vLLM's `/tokenize` and `/detokenize`."""

from relay.gateway.api.bodies import Messages, ModelBody, TokenIds
from relay.gateway.api.order import Answer
from relay.gateway.api.replies import encode
from relay.gateway.api.served import ServedModel
from relay.gateway.errors import bad_field


class TokenizeBody(ModelBody):
    prompt: str | None = None
    messages: Messages | None = None
    add_special_tokens: bool = True
    add_generation_prompt: bool = True


class DetokenizeBody(ModelBody):
    tokens: TokenIds


def tokenize(body: TokenizeBody, model: ServedModel, _tenant: str | None) -> Answer:
    model.check_name(body.model)
    if body.prompt is not None and body.messages is None:
        tokens = model.encode(body.prompt, add_special_tokens=body.add_special_tokens)
    elif body.messages is not None and body.prompt is None:
        tokens = model.encode_chat(body.messages, add_generation_prompt=body.add_generation_prompt)
    else:
        raise bad_field("prompt", "send either this or messages")
    return Answer(encode({"count": len(tokens), "max_model_len": model.context, "tokens": tokens}))


def detokenize(body: DetokenizeBody, model: ServedModel, _tenant: str | None) -> Answer:
    model.check_name(body.model)
    model.check_tokens("tokens", body.tokens)
    return Answer(encode({"prompt": model.decode(body.tokens)}))
