"""The clients of `python -m tools scale` catch what a front gets wrong."""

import asyncio
import json
from collections.abc import Callable

import pytest

from relay.accounts.totals import Usage
from relay.backend.interface import Sampling
from relay.backend.reference import decode, whole_model
from relay.model.checkpoint import open_checkpoint
from tools.scale.clients import Chat, Clients
from tools.scale.cluster import Lost
from tools.scale.options import Pace, Traffic
from tools.scale.outcomes import Evidence, Outcome, bystanders, summary, usage_check
from tools.scale.real_rings import is_real_or_hollow
from tools.scale.run import unconcerned
from tools.scale.tokens import answer, first_token

SEED, LENGTH = 7, 12
RIGHT = answer(first_token([1, 2, 3]), SEED, LENGTH)
FINISH, DONE = '{"choices":[{"finish_reason":"length"}]}', "[DONE]"

Front = Callable[[list[int]], bytes]  # What it sends before it hangs up, given the tokens to resume from.


def response(tokens: list[int], *ending: str, is_whole: bool = True) -> bytes:
    events = [*(f'{{"choices":[{{"token_ids":[{token}]}}]}}' for token in tokens), *ending]
    body = "".join(f"data: {event}\n\n" for event in events).encode()
    pieces = (body[at : at + 16] for at in range(0, len(body), 16))  # So that chunks split events.
    chunks = b"".join(b"%x\r\n%s\r\n" % (len(piece), piece) for piece in pieces)
    return b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + b"0\r\n\r\n" * is_whole


def wrong_and_cut(*fronts: Front) -> tuple[object, object]:
    turns = iter(fronts)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        head = await reader.readuntil(b"\r\n\r\n")
        body = json.loads(await reader.readexactly(int(head.split()[-1])))
        writer.write(next(turns)(body.get("resume", {}).get("token_ids", [])))
        writer.close()

    async def ask() -> Outcome:
        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            clients = Clients([url], {"key": "tenant"}, Traffic(), Pace())
            return await clients.complete(Chat(SEED, "Hello", LENGTH, "key", 1))

    figures = summary([asyncio.run(ask())])
    assert next(turns, None) is None
    return figures["wrong"], figures["cut"]


def broken_after_five(_: list[int]) -> bytes:
    return response(RIGHT[:5], is_whole=False)


def test_a_right_stream_passes_though_it_was_resumed():
    assert wrong_and_cut(broken_after_five, lambda held: response(RIGHT[len(held) :], FINISH, DONE)) == (0, 0)


@pytest.mark.parametrize("position", [0, 6, LENGTH - 1])
def test_a_planted_wrong_token_is_caught(position):
    planted = [token + (at == position) for at, token in enumerate(RIGHT)]
    assert wrong_and_cut(lambda _: response(planted, FINISH, DONE)) == (1, 0)


@pytest.mark.parametrize("rest", [RIGHT[4:], answer(first_token([1, 2]), SEED, LENGTH)[5:]])
def test_a_resumption_that_repeats_a_token_or_changes_the_prompt_is_caught(rest):
    assert wrong_and_cut(broken_after_five, lambda _: response(rest, FINISH, DONE)) == (1, 0)


@pytest.mark.parametrize(
    "cut",
    [response(RIGHT[:-1], FINISH, DONE), response(RIGHT, FINISH), response(RIGHT, DONE)],
    ids=["short", "no done", "no finish"],
)
def test_a_planted_cut_is_caught(cut):
    assert wrong_and_cut(lambda _: cut) == (0, 1)


def test_a_bystander_that_pauses_at_a_loss_shows_in_the_speed_that_is_kept():
    paused = Outcome(SEED, 0, held={8: 10, 9: 20, 10: 30, 11: 30, 12: 40})
    assert bystanders([paused], lost_s=10, span_s=2)["speed_kept"] == 0.5


def test_a_bystander_counts_though_its_client_took_no_sample_in_the_second_of_the_loss():
    across, ended, later = (Outcome(SEED, 0, held={at: 10, at + 2: 30}) for at in (9, 7, 11))
    assert bystanders([across, ended, later, Outcome(SEED, 0)], lost_s=10, span_s=2)["streams"] == 1


@pytest.mark.long
@pytest.mark.untimed
def test_a_stream_that_moved_to_a_real_ring_and_back_passes_and_a_wrong_token_there_does_not():
    prompt, model = [1, 2, 3], whole_model(open_checkpoint())
    tokens = [*RIGHT[:3], *decode(model, [*prompt, *RIGHT[:3]], Sampling(SEED), 5), *RIGHT[8:]]
    assert is_real_or_hollow(Outcome(SEED, 0, evidence=Evidence(prompt, LENGTH, tokens)))

    tokens[5] += 1

    assert not is_real_or_hollow(Outcome(SEED, 0, evidence=Evidence(prompt, LENGTH, tokens)))


@pytest.mark.parametrize(("output_tokens", "wrong_bills"), [(LENGTH, 0), (LENGTH + 1, 1)])
def test_a_planted_wrong_bill_is_caught(output_tokens, wrong_bills):
    served = Outcome(SEED, 0, "acme", prompt_tokens=3, tokens=LENGTH, troubles=["429 full"])
    broken = Outcome(SEED, 0, "unlucky", prompt_tokens=3, tokens=LENGTH, troubles=["disconnected"])
    usage = [Usage("acme", "toy", 1, 3, 0, output_tokens), Usage("unlucky", "toy", 2, 11, 0, LENGTH)]

    assert usage_check([served, broken], usage) == {"tenants_checked": 1, "wrong_bills": wrong_bills}


def test_a_request_that_was_only_refused_is_cut_unless_there_was_a_surge():
    refused, begun = (Outcome(SEED, 5, tokens=n, troubles=["429 full"], refused_s=6) for n in (0, 1))
    extra = Outcome(SEED, 5, is_extra=True, troubles=["429 full"], refused_s=9)

    assert [summary(each)["cut"] for each in ([refused], [refused, extra], [begun, extra])] == [1, 0, 1]


@pytest.mark.parametrize(
    ("sent_s", "troubles"), [(6, []), (6, ["429 rate_limit_exceeded"]), (2, ["429 full"]), (20, ["429 full"])]
)
def test_a_surge_excuses_only_its_own_refusals(sent_s, troubles):
    extra = Outcome(SEED, 5, is_extra=True, troubles=["429 full"], refused_s=9)

    assert summary([Outcome(SEED, sent_s, troubles=troubles), extra])["cut"] == 1


def test_a_loss_leaves_as_bystanders_the_streams_that_had_begun_elsewhere():
    lost, lost_s, held = Lost(seeds={1}, urls=["lost"]), 100, {99: 4, 100: 8, 101: 12}
    on_the_ring = Outcome(1, 90, urls=["sound"], first_token_s=91, held=held)
    on_the_gateway = Outcome(2, 90, urls=["lost", "sound"], first_token_s=91, held=held)
    not_yet_begun = Outcome(3, 99, urls=["sound"], first_token_s=101, held=held)
    elsewhere = Outcome(4, 90, urls=["sound"], first_token_s=91, held=held)

    others = unconcerned([on_the_ring, on_the_gateway, not_yet_begun, elsewhere], lost, lost_s)

    assert others == [elsewhere]
    assert bystanders(others, lost_s, 1)["streams"] == 1
