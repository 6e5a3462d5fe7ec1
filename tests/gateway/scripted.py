"""A gateway's request path in this process, over a ring that gives the tokens which a test chooses."""

import asyncio
import time
from collections.abc import Sequence
from functools import cache

import anthropic
import httpx2
import openai

from relay.backend.interface import Logprobs
from relay.front.monitoring.request_metrics import RequestMetrics
from relay.front.monitoring.shared_counts import SharedCounts
from relay.front.prompt.served_model import ServedModel
from relay.front.reply.choice import make_choices
from relay.front.reply.receipts import Receipts
from relay.front.request.admission import AdmissionControl
from relay.front.request_handler import RequestHandler
from relay.front.routes import ROUTES
from relay.front.tools.checks import flaw_under_schema
from relay.gateway.errors import ApiError
from relay.gateway.interface import Progress, StreamError
from relay.placement.terms import Reason

END = 0  # The toy's end-of-text.


def scores(tokens: Sequence[int]) -> list[Logprobs]:
    return [Logprobs(-float(token), ()) for token in tokens]


class ScriptedStream:
    """After its tokens it stalls."""

    cached_tokens, room_slots, has_begun = 0, 0, True
    slowness = 0  # The passes of the event loop that a read takes.

    def __init__(self, tokens: Sequence[int], job, is_resumed: bool, has_closed: asyncio.Event) -> None:
        self.close = self.finish = has_closed.set
        self._tokens, self._sampling = tokens, job.sampling
        self._scored = () if is_resumed or job.sampling.prompt_logprobs is None else job.prompt[1:]

    async def read(self, wait_s: float, at_once=None, left_s=None) -> Progress:
        for _ in range(self.slowness):
            await asyncio.sleep(0)
        tokens, self._tokens = self._tokens, ()
        if not tokens:
            raise StreamError(Reason.STALLED)
        return Progress(
            tokens, () if self._sampling.logprobs is None else scores(tokens), (), scores(self._scored)
        )


async def _check_schema(question: bytes) -> str | None:
    return flaw_under_schema(question)


class ScriptedGateway:
    """The model writes `tokens`, whatever the prompt or the grammar."""

    def __init__(self, model: ServedModel) -> None:
        self.model, self.tokens = model, list[int]()
        self.coming_slots: Sequence[int] = ()  # Of rings that are heard of only as a stream is accepted.
        self.age_s = 0.0  # Of each request, once it has been parsed. An old one has a slow ring.
        self.ring_count, self.cache_slots, self.regrown_slots = 0, (), 0
        self.out_of_time, self.has_closed_a_stream = asyncio.Event(), asyncio.Event()
        self.check_schema = _check_schema
        self._admissions = AdmissionControl(self, model.context)
        self._metrics = RequestMetrics(SharedCounts(), model.name)
        self._parsed = cache(lambda path, body: ROUTES[path].prepare(body, model, None))
        self.http = httpx2.Client(base_url="http://relay", transport=httpx2.MockTransport(self._respond))
        options = {"api_key": "k", "max_retries": 0, "http_client": self.http}
        self.gpt = openai.OpenAI(base_url="http://relay/v1", **options)
        self.claude = anthropic.Anthropic(base_url="http://relay", **options)

    def says(self, text: str) -> None:
        self.tokens = [*self.model.encode(text), END]

    async def start(self, job, committed: Sequence[int], keys, item, terms) -> ScriptedStream:
        self.terms = terms
        stream = ScriptedStream(self.tokens[len(committed) :], job, bool(committed), self.has_closed_a_stream)
        self.cache_slots = self.cache_slots or self.coming_slots
        stream.room_slots = terms.room_slots or max(self.cache_slots, default=self.model.context)
        stream.slowness = 100 if self.age_s else 0
        return stream

    async def settle(self, report, bill) -> bool:
        self.report(report, bill)
        return True

    def report(self, report, bill) -> None:
        pass

    async def serve(self, path: str, body: bytes, send) -> None:
        has_ended, self.out_of_time, self.has_closed_a_stream = (asyncio.Event() for _ in range(3))

        async def receive() -> dict:
            await has_ended.wait()
            return {"type": "http.disconnect"}

        async def deliver(message) -> None:
            await send(message)
            if message["type"] == "http.response.body" and not message.get("more_body"):
                has_ended.set()

        try:
            request = self._admissions.fitted(self._parsed(path, body))
            self._admissions.check_share(request)
            request = self._admissions.with_room(request)
            choices = make_choices(request, self.model)
            reply = ROUTES[path].reply(request, choices, self.model)
            handler = RequestHandler(
                request,
                choices,
                reply,
                self.check_schema,
                self._admissions,
                self._metrics,
                time.monotonic() - self.age_s,
            )
        except ApiError as error:
            handler = error.response()
        scope = {"type": "http", "method": "POST", "path": path, "headers": [], "keys": ()}
        await Receipts(handler, self, ROUTES)(scope, receive, deliver)

    def _respond(self, request: httpx2.Request) -> httpx2.Response:
        sent = []

        async def send(message) -> None:
            sent.append(message)

        asyncio.run(self.serve(request.url.path, request.read(), send))
        head, *parts = sent
        content = b"".join(part["body"] for part in parts)
        return httpx2.Response(head["status"], headers=head["headers"], content=content)
