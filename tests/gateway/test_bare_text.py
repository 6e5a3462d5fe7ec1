"""The short way from tokens to a chunk of text gives the same bytes as the long one."""

import json
from random import Random
from types import SimpleNamespace

import pytest

from relay.front.monitoring.request_metrics import ChoiceTimer, RequestMetrics
from relay.front.monitoring.shared_counts import SharedCounts
from relay.front.reply.choice import Piece, make_choices
from relay.front.reply.text_run import TextRun
from relay.front.routes import ROUTES
from relay.gateway.interface import Progress
from tests.gateway.billing import model

PROMPTS = {
    "/v1/completions": {"prompt": "Hi"},
    "/v1/chat/completions": {"messages": [{"role": "user", "content": "Hi"}]},
}
USAGE = {"stream_options": {"include_usage": True, "continuous_usage_stats": True}}


def stream_of(path: str, fields: dict, *, may_be_short: bool) -> tuple[bytes, str, int]:
    """Its events, the text that an error would carry, and how often the short way was taken."""
    body = PROMPTS[path] | {"stream": True, "max_tokens": 200, "seed": 1} | fields
    parsed, rng = ROUTES[path].prepare(json.dumps(body).encode(), model(), None), Random(0)
    reply = ROUTES[path].reply(parsed, choices := make_choices(parsed, model()), model())
    sent, runs, short = list[bytes](), dict[int, TextRun](), 0
    socket = SimpleNamespace(put_s=0, put_if_clear=lambda part, *_: len(sent) % 17 and not sent.append(part))
    timer = ChoiceTimer(RequestMetrics(SharedCounts(), "toy"), 1, 0)
    while running := [each for each in choices if not each.has_ended]:
        # The lowest are single bytes, and so make broken characters, quotes and percent signs.
        choice, tokens = rng.choice(running), [rng.randrange(10, 400) for _ in range(rng.randint(1, 3))]
        if (run := runs.get(choice.index)) and run.write(Progress(tokens, (), ())):
            short += 1
            continue
        if run:
            runs.pop(choice.index).catch_up()
        text = choice.take_if_text(Progress(tokens, (), ())) if may_be_short else None
        piece = choice.take(Progress(tokens, (), ())) if text is None else Piece.of_text(tokens, text)
        sent.append(reply.events(choice, piece))
        if may_be_short and choice.is_bare and (template := reply.text_template(choice)):
            runs[choice.index] = TextRun(choice, template, socket, timer)
    events = b"".join(sent)
    stamp = b'"created":%d' % json.loads(events.split(b"\n")[0].removeprefix(b"data: "))["created"]
    return events.replace(reply.id.encode(), b"").replace(stamp, b""), choices[0].committed_text, short


@pytest.mark.parametrize("path", PROMPTS)
@pytest.mark.parametrize(
    ("fields", "is_bare"),
    [
        ({}, True),
        ({"return_token_ids": True, "n": 2}, True),
        ({"stop_token_ids": [*range(50, 55)]}, True),
        ({"stop": ["e"]}, False),
        (USAGE, False),
    ],
)
def test_both_ways_give_the_same_stream(path, fields, is_bare):
    *short_way, times = stream_of(path, fields, may_be_short=True)
    *long_way, _ = stream_of(path, fields, may_be_short=False)

    assert short_way == long_way and bool(times) == is_bare


@pytest.mark.parametrize("path", PROMPTS)
def test_text_has_the_fingerprint_of_a_ring_that_came_after_a_keep_alive(path):
    body = PROMPTS[path] | {"stream": True, "max_tokens": 200}
    parsed = ROUTES[path].prepare(json.dumps(body).encode(), model(), None)
    reply = ROUTES[path].reply(parsed, choices := make_choices(parsed, model()), model())
    reply.events(choices[0], Piece.of_text((), ""))
    assert b"_cut" not in reply.text_template(choices[0])

    reply.on_began_under(128)

    assert b"_cut128" in reply.text_template(choices[0])
