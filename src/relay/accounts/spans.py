"""Each request's record as OpenTelemetry spans, under its caller's `traceparent`.

The SDK is an extra, and its own variables set it up. It sends from a thread, and drops what it cannot.
"""

import os

import msgspec
import structlog

from relay.accounts.records import COMPLETE, RequestRecord
from relay.gateway.protocol.bills import Summary

ENDPOINT_VARIABLES = ("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
FLUSH_MS = 2000
NO_SDK = "No spans are sent, since OpenTelemetry's SDK is not installed: pip install 'relay-wan[otel]'"
# Fields that OpenTelemetry's conventions have a name for. The others are `relay.FIELD`.
CONVENTIONS = {
    "model": "gen_ai.request.model",
    "prompt_tokens": "gen_ai.usage.input_tokens",
    "output_tokens": "gen_ai.usage.output_tokens",
    "path": "url.path",
    "status": "http.response.status_code",
}

log = structlog.get_logger()


class Spans:
    def __init__(self) -> None:
        """Raises ImportError."""
        from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
        from opentelemetry.sdk.resources import OTELResourceDetector, Resource
        from opentelemetry.sdk.trace import TracerProvider
        from opentelemetry.sdk.trace.export import BatchSpanProcessor

        resource = Resource.create({"service.name": "relay"}).merge(OTELResourceDetector().detect())
        self._provider = TracerProvider(resource=resource, shutdown_on_exit=False)
        self._provider.add_span_processor(BatchSpanProcessor(OTLPSpanExporter()))
        self._tracer = self._provider.get_tracer("relay")

    def send(self, record: RequestRecord, summary: Summary) -> None:
        from opentelemetry.trace import SpanKind, StatusCode, set_span_in_context
        from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator

        def at_ns(seconds: float) -> int:
            return int((record.arrived.timestamp() + seconds) * 1e9)

        fields = msgspec.to_builtins(record) | {"recoveries": record.recoveries + record.carried}
        known = {CONVENTIONS.get(name, f"relay.{name}"): v for name, v in fields.items() if v is not None}
        headers = {"traceparent": summary.traceparent, "tracestate": summary.tracestate}
        parent = TraceContextTextMapPropagator().extract(headers)
        span = self._tracer.start_span(f"POST {record.path}", parent, SpanKind.SERVER, known, (), at_ns(0))
        marks = 0, summary.queued_s, summary.first_token_s, summary.duration_s
        for name, start_s, end_s in zip(("queue", "prefill", "decode"), marks, marks[1:], strict=False):
            if start_s is not None and end_s is not None:
                phase = self._tracer.start_span(name, set_span_in_context(span), start_time=at_ns(start_s))
                phase.end(at_ns(end_s))
        if record.outcome not in (COMPLETE, "disconnected"):
            span.set_status(StatusCode.ERROR, record.outcome)
        span.end(at_ns(summary.duration_s))

    def flush(self) -> None:
        self._provider.force_flush(FLUSH_MS)


def open_spans() -> Spans | None:
    """None unless the environment names a collector."""
    try:
        return Spans() if any(map(os.environ.get, ENDPOINT_VARIABLES)) else None
    except ImportError:
        log.warning("spans", notice=NO_SDK)
    except ValueError as error:
        log.warning("spans", notice=f"No spans are sent, since an OTEL_ variable is wrong: {error}")
    return None
