"""What clients get when a change of model meets a pause or second thoughts, on real machines."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import httpx
import psutil
import pytest

from relay.model.checkpoint import TOY
from tests.agent.changing import SIBLING, ask, change, serves, text_of
from tests.agent.machines import machines as machines
from tools.machines import Machine, Machines

pytestmark = pytest.mark.long

SLOW = "--layer-step-ms=15"  # So that the long stream outlasts the test.


@contextmanager
def long_stream(machine: Machine) -> Iterator[Iterator[str]]:
    body = {"prompt": "def", "max_tokens": 8000, "ignore_eos": True, "stream": True}
    with httpx.stream(
        "POST", f"{machine.url}/v1/completions", json=body, timeout=None, trust_env=False
    ) as reply:
        next(lines := reply.raise_for_status().iter_lines())
        yield lines


@contextmanager
def paused(processes: list[psutil.Process]) -> Iterator[None]:
    for each in processes:
        each.suspend()
    try:
        yield
    finally:
        for each in processes:
            each.resume()


def test_a_front_that_slept_through_a_replacement_does_not_answer_with_the_old_model(
    machines: Machines,
) -> None:
    first = machines.serve("toy", "--rings=1", "--speculation=off", SLOW)
    machines.join("second", first.token(), SLOW)
    front = machines.join("front", first.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(lambda: front.is_serving() and len(first.nodes()) == 3)
    agent = psutil.Process(front.process.pid)

    with long_stream(first), ThreadPoolExecutor() as threads:
        with paused([agent, *agent.children(recursive=True)]):
            change(first, "replace", "toy", SIBLING)
            answers = [threads.submit(ask, front.url) for _ in range(3)]
        replies = [each.result() for each in answers]

    assert all(each.status_code == 503 or text_of(each) == text_of(ask(first.url)) for each in replies)
    machines.wait_until(lambda: ask(front.url).is_success)
    assert serves(front.url, SIBLING)


def test_a_cancel_gives_back_the_only_ring_while_its_last_stream_goes_on(machines: Machines) -> None:
    first = machines.serve("toy", "--speculation=off", SLOW)
    front = machines.join("front", first.token("--front"), "--front", "--front-processes=1")
    machines.wait_until(lambda: first.is_serving() and front.is_serving())
    worker = first.child("worker")
    # Its front never hears of the change. So the worker is assigned away before the stream has ended.
    hung_agent = paused([psutil.Process(front.process.pid)])

    with long_stream(first), ThreadPoolExecutor() as threads, hung_agent:
        threads.submit(first.operate, "model", "replace", "toy", str(SIBLING), "--yes")
        machines.wait_until(lambda: first.has_said("hands over its stage"))
        change(first, "cancel", "toy")

        machines.wait_until(lambda: ask(first.url).is_success, timeout_s=300)
        assert serves(first.url, TOY) and first.child("worker") == worker
