"""How many requests one tenant may have open at a front. When each begins is for `relay.placement`."""

from collections.abc import Iterator
from contextlib import contextmanager

from msgspec.structs import replace

from relay.front.coordinators import Cells
from relay.front.request.parsed_request import ParsedRequest
from relay.front.request.parsing import room_for_output
from relay.front.request.truncation import fitted
from relay.gateway.errors import ApiError, error_for
from relay.gateway.fairness import TenantShares
from relay.gateway.request_limits import MAX_OPEN_CHOICES, MAX_OPEN_PROMPT_TOKENS
from relay.grammar.trials import MAX_TRIAL_TOKENS
from relay.placement.terms import Reason

# For what open requests keep besides their tokens, such as fields to echo. A tenant alone may have half.
ALL_KEPT_BYTES = 64 * 2**20
FREE_KEPT_BYTES = 16 * 2**10  # A request that keeps no more is bounded by the other shares.
_RING_IS_SHORT = "This request needs more KV cache than is left while a machine is away. Try again shortly."


class AdmissionControl:
    def __init__(self, cluster: Cells, most_context: int) -> None:
        self._most_context = most_context
        self.unsent_bytes = TenantShares()
        self.cluster = cluster
        self._choices, self._prompt_tokens, self._kept_bytes = TenantShares(), TenantShares(), TenantShares()

    @property
    def context(self) -> int:
        """The longest sequence that both the model and some ring's KV cache can hold."""
        return min(self._most_context, max(self.cluster.cache_slots, default=self._most_context))

    @property
    def whole_context(self) -> int:
        """Likewise, once short rings have grown back. Only this may cut a prompt, or refuse it for good."""
        return min(self._most_context, max(self.cluster.regrown_slots, self.context))

    @property
    def is_idle(self) -> bool:
        return self._choices.is_empty

    def check_share(self, request: ParsedRequest) -> None:
        rings = max(1, self.cluster.ring_count)
        if (
            self._choices.held(request.tenant) >= rings * MAX_OPEN_CHOICES
            or self._prompt_tokens.held(request.tenant) >= rings * MAX_OPEN_PROMPT_TOKENS
            or (
                request.kept_bytes > FREE_KEPT_BYTES
                and self._kept_bytes.is_over_share(request.tenant, ALL_KEPT_BYTES)
            )
        ):
            raise ApiError(429, "full", "You have too many requests open. Try again when some have ended.")

    def fitted(self, request: ParsedRequest) -> ParsedRequest:
        return fitted(request, self.whole_context)

    def with_room(self, request: ParsedRequest) -> ParsedRequest:
        """With the context that its answers must fill, to end with `length` short of their limit.

        Where a KV cache sets that, the reply's fingerprint says so, and a `resume` brings it back.
        One by tokens alone is owed all the room that it could have had, so no KV cache ends it with `length`.
        """
        self.check_room(request)
        needed = self._needed_slots(request)
        if request.is_by_tokens_alone and request.must_fit:
            return replace(request, room_slots=_longest(request))
        if request.has_begun:
            return replace(request, room_slots=min(needed, request.began_under or needed))
        if not (request.cut_to or self.cluster.cache_slots):
            # We cannot tell. Unless all of it had to fit, the coordinator that accepts it is to say.
            return replace(request, room_slots=_longest(request) if request.must_fit else 0)
        context = request.cut_to or self.context
        began_under = context if request.cut_to or context < needed else None
        return replace(request, room_slots=min(needed, context), began_under=began_under)

    def began_under(self, request: ParsedRequest, room_slots: int) -> int | None:
        """As in `ParsedRequest`, for one whose room a coordinator has had to say."""
        context = max([room_slots, *self.cluster.cache_slots])
        longest_prompt = max(len(prompt.job.prompt) for prompt in request.prompts)
        if request.truncation and context < longest_prompt + request.truncation.output_tokens:
            return None  # A `resume` would take it to mean that the prompt was cut to this.
        return context if context < self._needed_slots(request) else None

    def _needed_slots(self, request: ParsedRequest) -> int:
        grammar = request.prompts[0].job.sampling.grammar
        tentative = MAX_TRIAL_TOKENS if grammar and grammar.form else 0
        return min(_longest(request) + tentative, self._most_context)

    def check_room(self, request: ParsedRequest) -> None:
        """Refuse one whose choices could never all fit, each with its whole prompt."""
        longest = max(len(prompt.job.prompt) for prompt in request.prompts)
        if request.has_begun and self.context <= longest < self._most_context:
            raise error_for(Reason.CACHE_TOO_SMALL)
        must_fit = (
            request.prompts[0].stop_criteria.max_tokens
            if request.must_fit and not request.has_begun
            else None
        )
        if (needed := longest + (must_fit or 1)) > self.whole_context:
            room_for_output("prompt", longest, must_fit, self.whole_context)
        caches, all_needed = self.cluster.cache_slots, request.prompt_tokens * len(request.seeds)
        if 0 < (slots := sum(max(each, self.cluster.regrown_slots) for each in caches)) < all_needed:
            raise ApiError(400, "too_large", f"These choices' prompts pass the KV cache's {slots:,} tokens.")
        if needed > self.context or 0 < sum(caches) < all_needed:
            raise ApiError(503, Reason.CACHE_TOO_SMALL.value, _RING_IS_SHORT)

    @contextmanager
    def counting(self, request: ParsedRequest) -> Iterator[None]:
        tokens = request.prompt_tokens + len(request.resumed) + len(request.prompts[0].job.prediction)
        with (
            self._choices.holding(request.tenant, len(request.prompts) * len(request.seeds)),
            self._prompt_tokens.holding(request.tenant, tokens),
            self._kept_bytes.holding(request.tenant, max(0, request.kept_bytes - FREE_KEPT_BYTES)),
        ):
            yield


def _longest(request: ParsedRequest) -> int:
    return max(len(prompt.job.prompt) + prompt.job.max_tokens for prompt in request.prompts)
