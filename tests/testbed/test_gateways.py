"""How the benchmark reaches a gateway."""

import ssl
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

from relay.errors import UserError
from relay.testbed.traffic.gateways import Gateways
from tools.certificates import issue


class Models(BaseHTTPRequestHandler):
    def do_GET(self):
        body = b'{"data": [{"id": "toy"}]}'
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))


def test_the_benchmark_trusts_the_authority_that_the_environment_names(tmp_path, monkeypatch):
    site, context = issue(tmp_path, "site", ["127.0.0.1"]), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(site.certificate, site.key)
    monkeypatch.setenv("SSL_CERT_FILE", str(site.directory / "ca.pem"))
    model = None

    with HTTPServer(("127.0.0.1", 0), Models) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.handle_request, daemon=True).start()
        with suppress(UserError):
            model = Gateways((f"https://127.0.0.1:{server.server_port}",)).model()

    assert model == "toy"
