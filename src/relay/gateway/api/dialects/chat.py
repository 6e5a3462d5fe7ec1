"""OpenAI's `/v1/chat/completions`, with vLLM's fields."""

from collections.abc import Mapping, Sequence

from relay.gateway.api.bodies import GenerationBody, LogprobCount, Messages, TokenLimit
from relay.gateway.api.choice import Choice, Piece
from relay.gateway.api.dialects.chunks import ChunkedReply
from relay.gateway.api.order import Order
from relay.gateway.api.parsing import Ask, make_order
from relay.gateway.api.replies import Json
from relay.gateway.api.served import ServedModel
from relay.gateway.errors import bad_field


class ChatBody(GenerationBody):
    messages: Messages
    max_completion_tokens: TokenLimit | None = None
    logprobs: bool = False
    top_logprobs: LogprobCount = 0
    add_generation_prompt: bool = True


def order_chat(body: ChatBody, model: ServedModel, tenant: str | None) -> Order:
    if body.top_logprobs and not body.logprobs:
        raise bad_field("top_logprobs", "needs logprobs to be true")
    prompt = model.encode_chat(body.messages, add_generation_prompt=body.add_generation_prompt)
    max_tokens = body.max_completion_tokens or body.max_tokens
    logprobs = body.top_logprobs if body.logprobs else None
    return make_order(body, Ask([prompt], "messages", max_tokens, logprobs), model, tenant)


class ChatReply(ChunkedReply):
    id_prefix = "chatcmpl-"
    whole_object = "chat.completion"
    chunk_object = "chat.completion.chunk"

    def __init__(self, order: Order, choices: Sequence[Choice], model: ServedModel) -> None:
        super().__init__(order, choices, model)
        self._introduced: set[int] = set()  # Clients join the deltas, so a role is sent only once.

    def _delta(self, choice: Choice, piece: Piece) -> Json:
        delta = {"content": piece.text}
        if choice.index not in self._introduced:
            self._introduced.add(choice.index)
            delta["role"] = "assistant"
        return {"delta": delta}

    def _message(self, choice: Choice) -> Json:
        return {"message": {"role": "assistant", "content": self._kept_text[choice.index].decode()}}

    def _logprobs(self, choice: Choice, piece: Piece) -> Mapping[str, Sequence[object]]:
        content = [
            self._entry(token, logprobs.drawn)
            | {"top_logprobs": [self._entry(*rival) for rival in logprobs.likeliest]}
            for token, logprobs in zip(piece.tokens, piece.logprobs, strict=True)
        ]
        return {"content": content}

    def _entry(self, token: int, logprob: float) -> Json:
        return {"token": self._label(token), "logprob": logprob, "bytes": list(self._model.spellings[token])}
