"""The reply of OpenAI's `/v1/responses`: a list of items, and the events that build it."""

import time
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import count, starmap

import msgspec

from relay.front.dialects.block_events import BlockReply
from relay.front.dialects.built_in_tools import OPENAIS
from relay.front.dialects.chat import custom_input
from relay.front.prompt.served_model import ModelFacts
from relay.front.reply.blocks import Block
from relay.front.reply.choice import Choice, Piece
from relay.front.reply.replies import Json, encode
from relay.front.request.parsed_request import ParsedRequest, ToolAlias
from relay.gateway.errors import ApiError

_ID_PREFIXES = {"reasoning": "rs", "text": "msg", "call": "fc"}
_PART_TYPES = {"reasoning": "reasoning_text", "text": "output_text"}
BYTES_FOR_A_LOGPROB = 512  # It is kept, and then each of the four last events repeats it.


class ResponseReply(BlockReply):
    id_prefix = "resp_"

    def __init__(self, request: ParsedRequest, choices: Sequence[Choice], model: ModelFacts) -> None:
        super().__init__(request, choices, model)
        self._echoed = msgspec.json.decode(request.options.echoed_fields, type=dict[str, msgspec.Raw])
        self._numbers = count()
        self._logprobs: dict[int, list[bytes]] = defaultdict(
            list
        )  # By block. As objects they would be larger.

    def bytes_kept_for(self, piece: Piece) -> int:
        return BYTES_FOR_A_LOGPROB * sum(1 + len(each.likeliest) for each in piece.logprobs if each)

    def keep(self, choice: Choice, piece: Piece) -> int:
        if not choice.text_tokens:
            return super().keep(choice, piece)
        deque(self._changes(piece), maxlen=0)  # Making the events keeps each block's log-probabilities.
        return sum(len(delta.text) for delta in piece.deltas) + self.bytes_kept_for(piece)

    def first_events(self) -> bytes:
        return self._encode([{**self._keep_alive(), "type": "response.created"}, self._keep_alive()])

    def last_events(self) -> bytes:
        return self._encode([{"type": f"response.{self._status}", "response": self._response(self._status)}])

    def error_events(self, error: ApiError, committed: Json) -> bytes:
        """Both of OpenAI's. Its own client raises at the first, and Codex acts on the second."""
        details: Json = error.body(committed)
        brief = {"type": "error", "code": error.code, "message": str(error), "param": error.param, **details}
        failed = self._response("failed") | {"error": details["error"] | {"code": "server_error"}}
        return self._encode([brief, {"type": "response.failed", "response": failed}])

    def whole(self) -> Iterable[bytes]:
        return [encode(self._response(self._status))]

    @property
    def _status(self) -> str:
        return "incomplete" if self._choice.finish_reason == "length" else "completed"

    def _encode(self, events: Iterable[Json]) -> bytes:
        return super()._encode(event | {"sequence_number": next(self._numbers)} for event in events)

    def _keep_alive(self) -> Json:
        return {"type": "response.in_progress", "response": self._response("in_progress")}

    def _opened(self, block: Block) -> Iterator[Json]:
        item: Json = self._item(block, "in_progress") | ({} if block.kind == "call" else {"content": []})
        yield {"type": "response.output_item.added", "output_index": block.index, "item": item}
        if block.kind != "call":
            yield self._event(block, "content_part.added", part=self._part(block))

    def _grown(self, block: Block, text: str) -> Iterator[Json]:
        if block.kind == "text":
            self._logprobs[block.index] += (entries := self._next_logprobs(len(text)))
            yield self._event(block, "output_text.delta", delta=text, logprobs=_list_of(entries))
        elif block.kind == "reasoning":
            yield self._event(block, "reasoning_text.delta", delta=text)
        elif self._alias(block).type == "function":
            yield self._event(block, "function_call_arguments.delta", delta=text)

    def _streamed_arguments(self, call: Block) -> str | None:
        is_text = call.is_finished and self._alias(call).type == "custom"
        return custom_input(call) if is_text else super()._streamed_arguments(call)

    def _next_logprobs(self, chars: int) -> list[bytes]:
        found = self._choice.text_tokens.take(chars) if self._choice.text_tokens else ()
        return [
            encode(self._entry(token, each.drawn) | {"top_logprobs": [*starmap(self._entry, each.likeliest)]})
            for token, each in found
        ]

    def _entry(self, token: int, logprob: float) -> Json:
        spelled = self._model.token_bytes[token]
        return {
            "token": spelled.decode(errors="backslashreplace"),
            "logprob": logprob,
            "bytes": list(spelled),
        }

    def _kept_scores(self, choice: Choice) -> Json:
        entries = (
            [] if self._request.options.stream else [e for each in self._logprobs.values() for e in each]
        )
        return {"logprobs": _list_of(entries)} if entries else {}

    def _scores(self, block: Block) -> Json:
        return {"logprobs": _list_of(self._logprobs[block.index])} if block.kind == "text" else {}

    def _part(self, block: Block, *, is_scored: bool = True) -> Json:
        notes: Json = {"annotations": [], "logprobs": []} if block.kind == "text" else {}
        part = {"type": _PART_TYPES[block.kind], "text": block.content, **notes}
        return part | (self._scores(block) if is_scored else {})

    def _closed(self, block: Block) -> Iterator[Json]:
        item = self._item(block, self._status)
        if block.kind != "call":
            yield self._event(
                block, f"{_PART_TYPES[block.kind]}.done", text=block.content, **self._scores(block)
            )
            yield self._event(block, "content_part.done", part=self._part(block))
        elif self._alias(block).type == "custom":
            yield self._event(block, "custom_tool_call_input.delta", delta=item["input"])
            yield self._event(block, "custom_tool_call_input.done", input=item["input"])
        elif self._alias(block).type == "function":
            yield self._event(
                block, "function_call_arguments.done", name=item["name"], arguments=block.content
            )
        yield {"type": "response.output_item.done", "output_index": block.index, "item": item}

    def _event(self, block: Block, kind: str, **fields: object) -> Json:
        place = {"item_id": self._item_id(block), "output_index": block.index}
        return {
            "type": f"response.{kind}",
            **place,
            **({} if block.kind == "call" else {"content_index": 0}),
            **fields,
        }

    def _item_id(self, block: Block) -> str:
        return f"{_ID_PREFIXES[block.kind]}_{self.id.removeprefix(self.id_prefix)}{block.index:04x}"

    def _alias(self, block: Block) -> ToolAlias:
        return self._request.options.tool_aliases.get(block.name) or ToolAlias(block.name)

    def _item(self, block: Block, status: str) -> Json:
        """`status` is the response's."""
        own = "completed" if block.is_finished else status.replace("failed", "incomplete")
        item = {"id": self._item_id(block), "status": own}
        if block.kind == "text":
            part = self._part(block, is_scored=status not in ("in_progress", "failed"))
            return item | {"type": "message", "role": "assistant", "content": [part]}
        if block.kind == "reasoning":
            return item | {"type": "reasoning", "summary": [], "content": [self._part(block)]}
        alias = self._alias(block)
        item["call_id"] = f"call_{self._choice.call_id(block.call)}"
        if built_in := OPENAIS.get(alias.type):
            arguments = msgspec.json.decode(block.content) if block.is_finished else built_in.blank
            return item | {"type": f"{alias.type}_call"} | built_in.item(arguments)
        item |= {"name": alias.name} | ({"namespace": alias.namespace} if alias.namespace else {})
        if alias.type == "custom":
            return item | {"type": "custom_tool_call", "input": custom_input(block)}
        return item | {"type": "function_call", "arguments": block.content}

    def _response(self, status: str) -> Json:
        return {
            "id": self.id,
            "object": "response",
            "created_at": self._created,
            "completed_at": int(time.time()) if status == "completed" else None,
            "model": self._model.name,
            "status": status,
            "error": None,
            "access_programs": None,
            "incomplete_details": {"reason": "max_output_tokens"} if status == "incomplete" else None,
            "output": [self._item(block, status) for block in self._shown_blocks],
            "usage": None if status == "in_progress" else self._usage(),
            "seed": self._choice.seed,
            "system_fingerprint": self._fingerprint if self.is_vouched_for else None,
            **self._steered(self._choice.steered),
            **self._echoed,
        }

    def _usage(self) -> Json:
        return {
            "input_tokens": self._input_tokens,
            "input_tokens_details": {"cached_tokens": self._cached_tokens, "cache_write_tokens": 0},
            "output_tokens": self._output_tokens,
            "output_tokens_details": {"reasoning_tokens": self._reasoning_tokens},
            "total_tokens": self._input_tokens + self._output_tokens,
        }


def _list_of(entries: Iterable[bytes]) -> msgspec.Raw:
    return msgspec.Raw(b"[%b]" % b",".join(entries))
