"""OpenAI's `/v1/completions`, with vLLM's fields."""

from collections.abc import Mapping, Sequence
from typing import Annotated, cast

from pydantic import Field

from relay.gateway.api.bodies import MAX_CHOICES, GenerationBody, LogprobCount, TokenIds, TokenLimit
from relay.gateway.api.choice import Choice, Piece
from relay.gateway.api.dialects.chunks import ChunkedReply
from relay.gateway.api.order import Order
from relay.gateway.api.parsing import Ask, make_order
from relay.gateway.api.replies import Json
from relay.gateway.api.served import ServedModel
from relay.gateway.errors import bad_field


class CompletionBody(GenerationBody):
    prompt: (
        str
        | TokenIds
        | Annotated[list[str], Field(max_length=MAX_CHOICES)]
        | Annotated[list[TokenIds], Field(max_length=MAX_CHOICES)]
    )
    suffix: str = ""
    max_tokens: TokenLimit = 16
    logprobs: LogprobCount | None = None
    add_special_tokens: bool = True


def order_completion(body: CompletionBody, model: ServedModel, tenant: str | None) -> Order:
    is_batch = isinstance(body.prompt, list) and body.prompt and not isinstance(body.prompt[0], int)
    prompts = cast(list[str | list[int]], body.prompt if is_batch else [body.prompt])
    encoded = [_encode_prompt(prompt, body, model) for prompt in prompts]
    return make_order(body, Ask(encoded, "prompt", body.max_tokens, body.logprobs), model, tenant)


def _encode_prompt(prompt: str | list[int], body: CompletionBody, model: ServedModel) -> Sequence[int]:
    if isinstance(prompt, str):
        text = model.fill_in(prompt, body.suffix) if body.suffix else prompt
        return model.encode(text, add_special_tokens=body.add_special_tokens)
    if body.suffix:
        raise bad_field("suffix", "needs the prompt as text, not as token ids")
    return prompt


class CompletionReply(ChunkedReply):
    id_prefix = "cmpl-"
    whole_object = chunk_object = "text_completion"

    def _delta(self, choice: Choice, piece: Piece) -> Json:
        return {"text": piece.text}

    def _message(self, choice: Choice) -> Json:
        return {"text": self._kept_text[choice.index].decode()}

    def _logprobs(self, choice: Choice, piece: Piece) -> Mapping[str, Sequence[object]]:
        return {
            "tokens": [self._label(token) for token in piece.tokens],
            "token_logprobs": [logprobs.drawn for logprobs in piece.logprobs],
            "top_logprobs": [
                {self._label(rival): value for rival, value in (*logprobs.likeliest, (token, logprobs.drawn))}
                for token, logprobs in zip(piece.tokens, piece.logprobs, strict=True)
            ],
            "text_offset": piece.offsets,
        }
