"""A reply that is not streamed has had its status and length, so no error can take the place of its end."""

import os
import signal
import socket
from contextlib import suppress

import httpx
import psutil
import pytest

from relay.testbed.cluster.local import local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import TIMEOUT_S, request
from tests.known_issues.marks import known_issue


@pytest.mark.long
@known_issue("H392")
def test_a_whole_reply_that_is_unread_when_its_front_must_exit_still_has_an_ending():
    narrow = httpx.HTTPTransport(socket_options=[(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)])
    body = request(n=64, max_tokens=500, logprobs=20, temperature=0)  # Far more than a kernel would hold.
    with (
        local_cluster(Options(profile="lan", stages=1, spares=0)) as lone,
        httpx.Client(base_url=lone.url, transport=narrow, timeout=10 * TIMEOUT_S) as slow,
        slow.stream("POST", "/v1/completions", json=body) as reply,
    ):
        reply.raise_for_status()
        front = psutil.Process(next(node.pid for node in lone.nodes() if node.kind == "front"))
        os.kill(front.pid, signal.SIGINT)
        psutil.wait_procs([front], TIMEOUT_S)
        with suppress(httpx.TransportError):
            reply.read()

        assert reply.num_bytes_downloaded == int(reply.headers["content-length"])
