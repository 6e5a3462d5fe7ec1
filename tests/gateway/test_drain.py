"""A gateway that is told to stop leaves no reply without its ending, however slowly it is read."""

import os
import signal
import socket
from collections.abc import Iterator
from unittest.mock import ANY

import httpx
import psutil
import pytest

from relay.front.server import LAST_WRITES_S
from relay.testbed.cluster.local import LocalCluster, local_cluster
from relay.testbed.cluster.options import Options
from tests.gateway.readings import TIMEOUT_S, Reading, connect, metric

pytestmark = pytest.mark.long

CHOICES, TOKENS = 16, 800  # With their log-probabilities, more bytes than the kernel would hold.


@pytest.fixture
def lone() -> Iterator[LocalCluster]:
    with local_cluster(Options(profile="lan", stages=1, spares=0)) as running:
        yield running


@pytest.fixture
def unread(lone: LocalCluster) -> Iterator[Reading]:
    """A stream that the ring has finished, and of which its client has read nothing."""
    narrow = httpx.HTTPTransport(socket_options=[(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)])
    with (
        httpx.Client(base_url=lone.url, transport=narrow, timeout=TIMEOUT_S) as slow,
        connect(lone.url) as http,
    ):
        reading = Reading(slow, n=CHOICES, max_tokens=TOKENS, logprobs=20, temperature=0)
        lone.wait_until(lambda: metric(http, "vllm:request_success_total") == CHOICES)
        yield reading


def exits_after(lone: LocalCluster, number: signal.Signals, limit_s: float) -> bool:
    gateway = psutil.Process(next(node.pid for node in lone.nodes() if node.kind == "front"))
    os.kill(gateway.pid, number)
    return not psutil.wait_procs([gateway], limit_s)[1]


def test_sigterm_waits_for_a_reply_that_is_still_being_read(lone, unread):
    assert not exits_after(lone, signal.SIGTERM, 2 * LAST_WRITES_S)

    assert len(unread.until().tokens) == CHOICES * TOKENS and unread.done


def test_when_time_is_up_a_slow_reader_is_told_just_what_it_was_sent(lone, unread):
    assert exits_after(lone, signal.SIGINT, TIMEOUT_S)

    assert unread.until().error["code"] == "shutdown"
    for choice in unread.error["choices"]:
        chunks = [each for each in unread.choices if each["index"] == choice["index"]]
        tokens = [token for each in chunks for token in each["token_ids"]]
        assert choice["committed"] == {
            "text": "".join(each["text"] for each in chunks),
            "token_ids": tokens,
            "id": ANY,
            "system_fingerprint": ANY,
        }
