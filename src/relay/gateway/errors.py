"""Every way in which the gateway tells a client no, in the shape of OpenAI's error object."""

from collections.abc import Mapping

import msgspec
from starlette.responses import Response

from relay.gateway.interface import Problem, Reason

RETRY_AFTER_S = 1
NOT_SERVING = "Not serving: "

_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    429: "rate_limit_error",
    500: "server_error",
    503: "server_error",
}
_REASONS = {
    Reason.FULL: (429, "Every ring's cache is full. Try again shortly."),
    Reason.UNAVAILABLE: (503, "No ring is up. Try again shortly."),
    Reason.TOO_LARGE: (400, "The prompt and max_tokens need more KV cache than any ring has. Ask for less."),
    Reason.NON_FINITE: (
        500,
        "The model gave a non-finite value for this request, each time that it was run.",
    ),
    Reason.GRAMMAR_TOO_COSTLY: (400, "The schema or grammar became too costly to follow. Simplify it."),
    Reason.STALLED: (503, "The stream lost its ring, and no other took it up in time. It can be resumed."),
    Reason.SHUTDOWN: (503, "This gateway is shutting down. The stream can be resumed on another."),
}


class ApiError(Exception):
    def __init__(self, status: int, code: str, message: str, param: str | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.param = param

    def body(self, extra: Mapping[str, object] | None = None) -> dict[str, object]:
        kind = _TYPES.get(self.status, "invalid_request_error")
        error = {"message": str(self), "type": kind, "code": self.code, "param": self.param}
        return {"error": {**error, **(extra or {})}}

    @property
    def headers(self) -> dict[str, str]:
        if self.status == 401:
            return {"WWW-Authenticate": "Bearer"}
        return {"Retry-After": str(RETRY_AFTER_S)} if self.status in (429, 503) else {}

    def response(self, extra: Mapping[str, object] | None = None) -> Response:
        return Response(msgspec.json.encode(self.body(extra)), self.status, self.headers, "application/json")


def bad_field(field: str, problem: str, code: str = "invalid_value") -> ApiError:
    return ApiError(400, code, f"{field}: {problem}", field)


def error_for(reason: Reason) -> ApiError:
    status, message = _REASONS[reason]
    return ApiError(status, reason.value, message)


def not_serving(problem: Problem, *, to_operator: bool) -> ApiError:
    return ApiError(503, Reason.UNAVAILABLE.value, f"{NOT_SERVING}{problem.told(to_operator=to_operator)}")
