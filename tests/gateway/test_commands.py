"""Relay's own commands, in the shells that people run them in."""

import os
import socket
import subprocess

import pytest

from relay.system.processes import LOOPBACK, RELAY
from relay.system.terminal import LONG_REMINDER_S, reminder_due_s
from relay.transport.http_client import client_for

PROMPT = "def main():"
SEEDED = ("--seed=1", "--max-tokens=8")


def relay(*arguments: str, stdin: bytes = b"", **variables: str) -> subprocess.CompletedProcess[bytes]:
    kept = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    return subprocess.run([*RELAY, *arguments], input=stdin, env=kept | variables, capture_output=True)


@pytest.fixture
def dead_proxy():
    with socket.socket() as refusing:
        refusing.bind((LOOPBACK, 0))
        yield f"{LOOPBACK}:{refusing.getsockname()[1]}"


@pytest.mark.long
@pytest.mark.parametrize("command", [["status"], ["complete", PROMPT, *SEEDED], ["chat", *SEEDED]], ids=str)
@pytest.mark.parametrize(("variable", "scheme"), [("http_proxy", "http"), ("ALL_PROXY", "socks5")])
def test_loopback_is_reached_past_any_proxy(cluster, dead_proxy, command, variable, scheme):
    ran = relay(*command, f"--url={cluster.url}", stdin=b"Hi\n", **{variable: f"{scheme}://{dead_proxy}"})

    assert ran.returncode == 0 and ran.stdout, ran.stderr


@pytest.mark.parametrize(
    ("host", "is_proxied"),
    [("localhost", False), ("127.0.1.1", False), ("[::1]", False), ("0.0.0.0", False), ("sydney.test", True)],
)
def test_only_other_machines_are_reached_through_it(monkeypatch, dead_proxy, host, is_proxied):
    monkeypatch.setenv("http_proxy", f"http://{dead_proxy}")

    with client_for(f"http://{host}:8000") as http:
        assert http.trust_env == is_proxied


@pytest.mark.long
@pytest.mark.parametrize(("command", "end"), [("complete", ""), ("chat", "\r\n")])
def test_a_prompt_from_windows_is_the_same_prompt_or_is_refused(cluster, command, end):
    texts = PROMPT.encode(), (PROMPT + end).encode("utf-8-sig"), PROMPT.encode("utf-16")

    clean, marked, wide = (relay(command, *SEEDED, f"--url={cluster.url}", stdin=text) for text in texts)

    assert marked.stdout == clean.stdout != b""
    assert b"standard input is not UTF-8" in wide.stderr


@pytest.mark.long
def test_a_key_from_a_file_of_variables_is_trimmed_or_refused_unshown(cluster):
    keys = "\ufeffsecret\r", "\N{LEFT DOUBLE QUOTATION MARK}secret"

    trimmed, quoted = (relay("status", f"--url={cluster.url}", RELAY_API_KEY=key) for key in keys)

    assert trimmed.returncode == 0, trimmed.stderr
    assert b"ASCII" in quoted.stderr and b"secret" not in quoted.stderr


def test_a_log_gets_few_lines_of_a_long_wait_and_is_never_silent_for_long():
    said_s = [0.0]
    while said_s[-1] < 90:
        said_s.append(reminder_due_s(0, said_s[-1]))

    assert said_s[:7] == [0, 1.5, 3, 6, 12, 24, 48]
    assert said_s[-1] - said_s[-2] == LONG_REMINDER_S
