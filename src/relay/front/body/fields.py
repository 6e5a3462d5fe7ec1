"""What becomes of each field of a request. One that a `Body` declares is honoured. `RULES` has the rest.

What must always hold: no field that asks for something is dropped in silence. It is refused, or else it is
named in the reply's `X-Relay-Ignored`.
"""

import codecs
import re
from collections.abc import Iterator, Mapping
from contextlib import suppress
from functools import cache
from typing import ClassVar, Literal, NamedTuple, Self

import pydantic_core
from pydantic import BaseModel, ConfigDict, ModelWrapValidatorHandler, ValidationError, model_validator

from relay.gateway.errors import ApiError, bad_field

STORES_NOTHING = "Relay stores no responses; set store to false, and send the whole conversation as input"
THINKING_BUDGETS = ("thinking_budget", "thinking_budget_tokens", "thinking_token_budget", "reasoning_budget")
_THOUGHTS_APART = "a thought is always returned apart, as reasoning; include_reasoning: false leaves it out"


class Rule(NamedTuple):
    fate: Literal["harmless", "ignored", "refused"]
    neutral: tuple[object, ...] = ()  # Values that ask for nothing, and so are harmless.
    advice: str = ""  # What to do in place of what is refused.


def _harmless(names: str) -> dict[str, Rule]:
    return dict.fromkeys(names.split(), Rule("harmless"))


def _ignored(names: str, *neutral: object) -> dict[str, Rule]:
    return dict.fromkeys(names.split(), Rule("ignored", neutral))


def _refused(names: str, advice: str, *neutral: object) -> dict[str, Rule]:
    return dict.fromkeys(names.split(), Rule("refused", neutral, advice))


# A bare name is any body's. `place.name` is for bodies with that `place`, even if they declare the field.
RULES: dict[str, Rule] = {
    # Labels, and hints for caches, routers and bills.
    **_harmless("metadata client_metadata request_id safety_identifier user_profile_id workspace_id betas"),
    **_harmless("cache_control cache_prompt prompt_cache_key prompt_cache_retention prompt_cache_options"),
    **_harmless("id_slot guided_decoding_backend include_obfuscation spaces_between_special_tokens"),
    **_harmless("storage_routing billing_policy fallback_credit_token access_programs background_options"),
    **_harmless("cache.mode cache.ttl thinking.block_binding"),
    **_harmless("parallel_tool_calls"),  # Of a route that has no tools.
    **_harmless("priority service_tier"),  # Of a route that needs no ring.
    **_harmless("max_tool_calls"),  # It counts only calls of hosted tools.
    **_harmless("n_keep"),  # No prompt is ever shortened to make room.
    # What servers and SDKs note on a reply or its parts, and clients send back with it.
    **_harmless("past.id past.index past.name past.namespace past.phase past.async past.caller"),
    **_harmless("past.annotations past.citations past.logprobs past.created_by past.toolset_name"),
    **_harmless("past.parsed past.parsed_arguments past.parsed_output past.prompt_cache_breakpoint"),
    **_harmless("past.extra_content past.provider_specific_fields past.reasoning_details"),
    **_harmless("past.thinking_blocks past.internal_chat_message_metadata_passthrough"),
    **_harmless("past.signature past.encrypted_content"),  # Only their maker can read them.
    # Services that Relay lacks, and without which the answer is the same.
    **_ignored("store timings_per_token return_progress", False),
    **_ignored("speed", "auto", "default", "standard", "standard_only"),
    **_ignored("inference_geo", "global"),
    **_ignored("resumption", {"type": "disabled"}),
    **_ignored("diagnostics server_timeout_minutes keep_alive cache.comparison_response_id"),
    **_ignored("fallbacks", []),
    # Wishes that no open model's template has a place for.
    **_ignored("verbosity", "medium"),
    **_ignored("responses.personality responses.image"),
    **_ignored("output_config.task_budget response_format.description", ""),
    **_ignored("reasoning.context", "auto"),
    **_ignored("reasoning.mode", "standard"),
    **_ignored("reasoning.experimental", {}),
    **_ignored("past.images past.audio", []),  # The model is told that it cannot see them.
    **_ignored("past.status", "completed", "in_progress", "incomplete", "success", ""),  # Such as `failed`.
    # A thought is returned apart and whole, and only the limit on all output bounds it.
    **_harmless("reasoning.generate_summary"),
    **_ignored("thinking.display", "summarized"),
    **_ignored("stream_reasoning", True),
    **_ignored(" ".join(f"chat.{name}" for name in THINKING_BUDGETS), -1, 0),  # With 0 there is no thought.
    **_ignored("reasoning.max_tokens", -1, 0),
    # A history that these would shorten is refused, in the words that make clients shorten it themselves.
    **_ignored("responses.truncation", "disabled"),
    **_ignored("responses.context_management", []),
    # Every tool is shown from the start, and the model calls it itself, and waits for its result.
    **_harmless("tool.defer_loading tool.eager_input_streaming"),
    **_ignored("tool.allowed_callers", ["direct"]),
    **_ignored("tool.async", False),
    **_ignored("tool.output_schema tool.max_characters tool.skills", []),
    # Editors always send these. The order of samplers is fixed, and no output may depend on a clock.
    **_ignored("llama.samplers llama.t_max_prompt_ms llama.t_max_predict_ms", [], 0),
    **_ignored("llama.repeat_last_n", -1),  # A penalty always looks at the whole text.
    # These would change the answer.
    **_refused("previous_response_id conversation", STORES_NOTHING),
    **_refused("prompt", "send its text as a message, since Relay stores no prompts"),
    **_refused("thread container", "Relay stores nothing; send the whole conversation as messages"),
    **_refused("background", "Relay stores no responses; set stream to true instead", False),
    **_refused("compaction", "ask for a summary in a message instead"),
    **_refused("cache_salt", "tenants never share a cache, so use an API key, or else `user`"),
    **_refused("mcp_servers web_search_options", "Relay runs no tools; offer them as functions", []),
    **_refused("modalities audio", "the model writes only text", ["text"]),
    **_refused("reasoning_format", _THOUGHTS_APART, "auto", "parsed", "deepseek"),
    **_refused("separate_reasoning reasoning_split", _THOUGHTS_APART, True),
    **_refused("moderation", "Relay has no moderation model"),
    **_refused("past.prefix past.partial", "set continue_final_message instead", False),
    **_refused("best_of", "ask for n choices with logprobs, and pick one", 1),
    **_refused("bad_words", "ban tokens with logit_bias", []),
    **_refused("n length_penalty typical_p", "", 1),
    **_refused("mirostat n_probs top_logprobs use_beam_search", "", 0),
    **_refused("tools functions", "", []),
    **_refused("tool_choice function_call", "", "none", "auto"),
}


class Body(BaseModel):
    """A null counts as absent. A field neither declared nor in `RULES` is refused: it may be misspelt."""

    model_config = ConfigDict(strict=True, extra="forbid", allow_inf_nan=False, frozen=True)
    place: ClassVar[str] = ""
    _ignored: tuple[str, ...] = ()

    @classmethod
    def parse(cls, content: bytes) -> Self:
        fields, is_damaged = read_json(content)
        if not isinstance(fields, dict):
            raise ApiError(400, "invalid_json", "The body must be a JSON object.")
        return cls.of(fields).ignoring(*[INVALID_UNICODE] * is_damaged)

    @classmethod
    def of(cls, fields: Mapping[str, object]) -> Self:
        try:
            return cls.model_validate(fields)
        except ValidationError as error:
            raise _refusal(error) from None

    @model_validator(mode="wrap")
    @classmethod
    def _apply_rules(cls, fields: object, validate: ModelWrapValidatorHandler[Self]) -> Self:
        if not isinstance(fields, dict):
            return validate(fields)
        if fields.keys() <= _unruled(cls) and _KEPT_TYPES.issuperset(map(type, fields.values())):
            return validate(fields)  # As nearly every message of a long history is.
        kept, ignored = {}, []
        for name, value in fields.items():
            if value is None:
                continue
            rule = cls._rule(name, fields)
            fate = rule and ("harmless" if value in rule.neutral else rule.fate)
            if name in cls.__pydantic_fields__ or fate in (None, "refused"):
                kept[name] = int(value) if _is_whole(value) else value  # To JSON Schema, 2.0 is an integer.
            if fate == "ignored":
                ignored.append(name)
        return validate(kept).ignoring(*ignored)

    @classmethod
    def _rule(cls, name: str, fields: Mapping[str, object]) -> Rule | None:
        own = RULES.get(f"{cls.place}.{name}")
        return own if own or name in cls.__pydantic_fields__ or "." in name else RULES.get(name)

    def ignoring(self, *names: str) -> Self:
        """Notes what it was sent and has no use for. For while it is being made."""
        if names:
            self._ignored += names
        return self

    def ignored(self) -> Iterator[str]:
        """Each name follows that of the request's own field which held it, however deep."""
        yield from self._ignored
        for field, value in self.__dict__.items():
            if value and isinstance(value, (list, Body)):
                yield from (f"{field}.{name}" for name in _ignored_within(value))

    def asked(self) -> dict[str, object]:
        """The fields that the client set."""
        return {name: getattr(self, name) for name in self.model_fields_set}

    def given(self, part: type["Body"]) -> dict[str, object]:
        """Those of this body's fields that `part` defines too, for building another dialect's body."""
        return {name: getattr(self, name) for name in part.model_fields}


class PastBody(Body):
    """A part of a conversation, on which a client may keep notes of its own."""

    place = "past"
    # If it has none of these, a field that is not known is more likely one of them, misspelt, than a note.
    substance: ClassVar[tuple[str, ...]] = ()

    @classmethod
    def _rule(cls, name: str, fields: Mapping[str, object]) -> Rule | None:
        if (rule := super()._rule(name, fields)) and (rule.fate != "refused" or f"past.{name}" in RULES):
            return rule
        if name in cls.__pydantic_fields__:
            return None
        if not fields[name]:
            return Rule("harmless")
        return None if cls.substance and fields.keys().isdisjoint(cls.substance) else Rule("ignored")


class LenientBody(Body):
    """Something of which only the fields declared can bear on the output."""

    @classmethod
    def _rule(cls, name: str, fields: Mapping[str, object]) -> Rule | None:
        return Rule("harmless")


_KEPT_TYPES = frozenset((str, int, bool, list, dict))


@cache
def _unruled(body: type[Body]) -> frozenset[str]:
    """Its fields that no rule speaks of."""
    return frozenset(name for name in body.__pydantic_fields__ if f"{body.place}.{name}" not in RULES)


def _is_whole(value: object) -> bool:
    return isinstance(value, float) and value.is_integer() and abs(value) <= 2**53


def _ignored_within(value: object) -> Iterator[str]:
    if isinstance(value, Body):
        yield from value._ignored
        for member in value.__dict__.values():
            if member and not isinstance(member, str):
                yield from _ignored_within(member)
    elif isinstance(value, list) and value and isinstance(value[0], Body):
        for member in value:
            yield from _ignored_within(member)


INVALID_UNICODE = "invalid_unicode"
_SURROGATES = re.compile(
    rb"\\(?:\\|u[dD](?:[89abAB]..\\u[dD][c-fC-F]..|(?P<half>[89a-fA-F][0-9a-fA-F]{2})))"
)  # An escaped backslash, a pair, or half of one.


def read_json(content: bytes) -> tuple[object, bool]:
    """Also whether it had half a character, as a client leaves that cuts a text. That is read as U+FFFD."""
    try:
        return pydantic_core.from_json(content), False
    except ValueError as error:
        try:
            content.decode("utf-8-sig")
        except UnicodeDecodeError as flaw:
            problem = (
                f"The body is not UTF-8, at byte {flaw.start}. Send it as UTF-8, or with JSON's \\u escapes."
            )
            raise ApiError(400, "invalid_json", problem) from None
        with suppress(ValueError, RecursionError):
            text = content.removeprefix(codecs.BOM_UTF8)
            # As bytes, since a text with one emoji takes four times the memory.
            whole = _SURROGATES.sub(lambda found: rb"\ufffd" if found["half"] else found[0], text)
            return pydantic_core.from_json(whole), whole != text
        raise ApiError(400, "invalid_json", f"The body is not JSON: {error}") from None


def unsupported(field: str, what: str, advice: str = "") -> ApiError:
    problem = f"Relay does not support {what}"
    return bad_field(field, f"{problem}: {advice}" if advice else problem, "unsupported_parameter")


def edit_is_due(kind: str) -> ApiError:
    problem = f"The prompt is too long for {kind[:64]}, which Relay does not do. Shorten the conversation."
    return bad_field("context_management", problem, "context_length_exceeded")


def _refusal(error: ValidationError) -> ApiError:
    # Of a union's complaints, the one that got furthest is about what the client meant.
    problem = max(
        error.errors(include_input=False),
        key=lambda problem: (len(problem["loc"]), not problem["type"].endswith("_type")),
    )
    field, *within = map(str, problem["loc"])
    if problem["type"] == "extra_forbidden":
        rule = RULES.get(f"past.{within[-1]}" if within else field)
        return unsupported(
            field, f"its field '{within[-1]}'" if within else "this field", rule.advice if rule else ""
        )
    if problem["type"] == "union_tag_invalid":
        return unsupported(field, f"the type '{problem['ctx']['tag']}'")
    if problem["type"] == "missing" and within:
        return bad_field(field, f"its field '{within[-1]}' is required")
    return bad_field(field, problem["msg"])
