"""A request's record reaches a collector over OTLP, under its caller's trace."""

import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from tests.gateway.readings import connect
from tools.machines import Machines

TRACE, PARENT = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"


@pytest.mark.long
def test_spans_follow_the_callers_traceparent_and_hold_no_text(tmp_path):
    spans = {}

    class Collector(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            sent = ExportTraceServiceRequest.FromString(self.rfile.read(int(self.headers["Content-Length"])))
            spans.update(
                {span.name: span for each in sent.resource_spans for span in each.scope_spans[0].spans}
            )
            self.send_response(200)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Collector) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        environment = {"OTEL_EXPORTER_OTLP_ENDPOINT": f"http://127.0.0.1:{server.server_port}"}
        with closing(Machines(tmp_path, environment | {"OTEL_BSP_SCHEDULE_DELAY": "100"})) as machines:
            machines.wait_until((machine := machines.serve("toy")).is_serving)
            headers = {"traceparent": f"00-{TRACE}-{PARENT}-01", "X-Request-Id": "mine"}
            with connect(machine.url) as http:
                body = {"prompt": "swordfish", "max_tokens": 9, "ignore_eos": True, "user": "acme"}
                http.post("/v1/completions", json=body, headers=headers).raise_for_status()
            machines.wait_until(lambda: len(spans) == 4, 60)
        server.shutdown()

    request = spans.pop("POST /v1/completions")
    attributes = {each.key: each.value.string_value or each.value.int_value for each in request.attributes}
    assert (request.trace_id.hex(), request.parent_span_id.hex()) == (TRACE, PARENT)
    wanted = {"relay.request_id": "mine", "relay.tenant": "acme", "gen_ai.usage.output_tokens": 9}
    assert attributes.items() >= wanted.items() and "swordfish" not in str(request)
    parents = {name: span.parent_span_id for name, span in spans.items()}
    assert parents == dict.fromkeys(("queue", "prefill", "decode"), request.span_id)
