"""Every way in which the gateway tells a client no, as OpenAI's error object or as Anthropic's."""

import math
from collections.abc import Iterable, Mapping

import msgspec
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from relay.gateway.interface import Problem
from relay.placement.terms import Reason

RETRY_AFTER_S = 1
NOT_SERVING = "Not serving: "
# A proxy that sends this header is refused with a 421 in place of a 503, which may also end a request that
# was accepted and billed. So it knows which requests it can give to another front.
WILL_RETRY = b"x-relay-will-retry", b"1"

_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    429: "rate_limit_error",
    500: "server_error",
    503: "server_error",
}
_ANTHROPIC_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    500: "api_error",
    503: "overloaded_error",
}
_REASONS = {
    Reason.FULL: (429, "The cluster is too busy to begin this request in time. See Retry-After."),
    Reason.UNAVAILABLE: (503, "No ring is up. Try again shortly."),
    Reason.TOO_LARGE: (400, "The prompt is too long: it needs more KV cache than any ring has."),
    Reason.CACHE_TOO_SMALL: (
        503,
        "No ring's KV cache now holds more of this request. It can be resumed once a larger ring is up.",
    ),
    Reason.INVALID_JOB: (400, "This request has a token or a setting that the model cannot run."),
    Reason.NON_FINITE: (
        500,
        "The model gave a non-finite value for this request, each time that it was run.",
    ),
    Reason.GRAMMAR_TOO_COSTLY: (
        400,
        "The schema or grammar needs more time or memory than this ring has for it. Simplify it.",
    ),
    Reason.INVALID_OUTPUT: (
        500,
        "The model's answer or tool call left its schema, and Relay alters no value by default. "
        'Do not use it. Try another seed, or send "steer": true to let Relay complete it, though that may '
        "cut or invent values.",
    ),
    Reason.HARMFUL: (400, "A stage failed each time that it ran this request. Do not send it again."),
    Reason.STALLED: (503, "The stream lost its ring, and no other took it up in time. It can be resumed."),
    Reason.SHUTDOWN: (503, "This gateway is shutting down. The stream can be resumed on another."),
}


class ApiError(Exception):
    def __init__(self, status: int, code: str, message: str, param: str | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.param = param
        # Whether the same request, with the same seed, may succeed later or elsewhere.
        self.should_retry = status in (408, 429, 503) or code == "internal_error"
        self.retry_after_s = RETRY_AFTER_S
        self.more_headers: dict[str, str] = {}

    def body(self, extra: Mapping[str, object] | None = None) -> dict[str, object]:
        kind = _TYPES.get(self.status, "invalid_request_error")
        error = {"message": str(self), "type": kind, "code": self.code, "param": self.param}
        return {"error": {**error, "should_retry": self.should_retry, **(extra or {})}}

    def anthropic_body(self, extra: Mapping[str, object] | None = None) -> dict[str, object]:
        # Anthropic's clients know other words for this.
        lead = "prompt is too long: " if self.code == "context_length_exceeded" else ""
        kind = _ANTHROPIC_TYPES.get(self.status, "invalid_request_error")
        error: dict[str, object] = {"type": kind, "message": f"{lead}{self}", "code": self.code}
        if self.param == "thread":  # By this, Anthropic's SDK knows to send the whole conversation instead.
            error["details"] = {"error_code": "thread_unsupported_request"}
        return {"type": "error", "error": {**error, **(extra or {})}}

    @property
    def headers(self) -> dict[str, str]:
        headers = {"x-should-retry": str(self.should_retry).lower()}  # The official SDKs obey it.
        if self.status == 401:
            headers["WWW-Authenticate"] = "Bearer"
        elif self.status in (429, 503):
            headers |= {"Retry-After": str(self.retry_after_s)} | self.more_headers
        return headers

    @property
    def depends_on_the_seed(self) -> bool:
        return self.code in (Reason.INVALID_OUTPUT, "invalid_tool_call")

    def response(self) -> Response:
        return _Refusal(self)


class _Refusal(Response):
    """It takes its shape from the request's path, so that whoever refuses need not know the dialect."""

    def __init__(self, error: ApiError) -> None:
        super().__init__(msgspec.json.encode(error.body()), error.status, error.headers, "application/json")
        self._error = error.with_traceback(None)  # Its frames refer to us, and hold the whole request.

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        if receipt := scope.get("receipt"):
            receipt.outcome = self._error.code
        if self.status_code == 503 and WILL_RETRY in scope["headers"]:
            self.status_code = 421
        if scope["path"].startswith("/v1/messages"):
            self.body = msgspec.json.encode(self._error.anthropic_body())
        elif scope["path"] in ("/completion", "/infill") and self._error.code == "context_length_exceeded":
            self.body = msgspec.json.encode(self._error.body({"type": "exceed_context_size_error"}))
        self.headers["content-length"] = str(len(self.body))
        await super().__call__(scope, receive, send)


def bad_field(field: str, problem: str, code: str = "invalid_value") -> ApiError:
    return ApiError(400, code, f"{field}: {problem}", field)


def model_not_found(served: Iterable[str]) -> ApiError:
    names = ", ".join(f"'{name}'" for name in served)
    return ApiError(404, "model_not_found", f"model: this cluster serves only {names}", "model")


def context_exceeded(field: str, context: int, prompt_tokens: int | str, advice: str = "") -> ApiError:
    # Clients know these words of OpenAI's, and shorten the conversation when they see them.
    problem = f"This model's maximum context length is {context} tokens, and the prompt has {prompt_tokens}."
    return bad_field(field, f"{problem} {advice}".strip(), "context_length_exceeded")


def invalid_tool_call(call: int, flaw: str) -> ApiError:
    """Official clients ask again after a 500, which without a seed draws another answer."""
    return ApiError(500, "invalid_tool_call", f"The model's tool call {call + 1} {flaw}. Do not run it.")


def invalid_output(flaw: str) -> ApiError:
    return ApiError(500, "invalid_output", f"The model's answer {flaw}. Do not use it.")


def error_for(reason: Reason, retry_after_s: float = 0) -> ApiError:
    status, message = _REASONS[reason]
    error = ApiError(status, reason.value, message)
    error.retry_after_s = max(math.ceil(retry_after_s), RETRY_AFTER_S)
    return error


def not_serving(problem: Problem, *, to_operator: bool) -> ApiError:
    return ApiError(503, Reason.UNAVAILABLE.value, f"{NOT_SERVING}{problem.told(to_operator=to_operator)}")
