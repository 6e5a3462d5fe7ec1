"""A spec that a front has loaded, with all that its requests use: its helpers, its shares and its cells."""

import dataclasses
import time
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
from msgspec.structs import replace

from relay.control.fingerprint import system_fingerprint
from relay.front.body.addressee import Addressee
from relay.front.coordinators import Cells, Coordinators
from relay.front.monitoring.request_metrics import CARRIED, FrontMetrics, RequestMetrics
from relay.front.prompt.served_model import ModelFacts
from relay.front.request.admission import AdmissionControl
from relay.front.request.parsed_request import DirectReply, ParsedRequest
from relay.front.request.preprocessor import ECHOES, SCHEMA_CHECK, Label, Preprocessor
from relay.front.streams.coordinator_table import Spec
from relay.gateway.errors import ApiError


class OpenModel:
    def __init__(
        self, facts: ModelFacts, preprocessor: Preprocessor, coordinators: Coordinators, metrics: FrontMetrics
    ) -> None:
        self._facts, self._preprocessor = facts, preprocessor
        self._coordinators, self._metrics = coordinators, metrics
        self.spec = Spec(
            facts.fingerprint, len(facts.token_bytes), on_carried=lambda: self.metrics.add(CARRIED)
        )
        self.admissions = AdmissionControl(Cells(coordinators, self.spec), facts.context)
        self.opened = int(time.time())

    @property
    def facts(self) -> ModelFacts:
        """Under its present names. A reply keeps those that it began with."""
        names, fingerprint = self.spec.names or self._facts.names, self.spec.fingerprint
        if (names, fingerprint) != (self._facts.names, self._facts.fingerprint):
            self._facts = dataclasses.replace(
                self._facts,
                names=names,
                fingerprint=fingerprint,
                system_fingerprint=system_fingerprint(fingerprint),
            )
        return self._facts

    @property
    def metrics(self) -> RequestMetrics:
        return self._metrics.of(self.facts.name)

    @property
    def is_idle(self) -> bool:
        return self.admissions.is_idle and not self._coordinators.preparing[self.spec]

    @contextmanager
    def in_use(self) -> Iterator[None]:
        """By a request that has no stream yet. It keeps a retiring pool open."""
        self._coordinators.preparing[self.spec] += 1
        try:
            yield
        finally:
            self._coordinators.preparing[self.spec] -= 1

    def close(self) -> None:
        assert self.is_idle
        self._preprocessor.close()
        self._coordinators.front.table.forget(self.spec)
        del self._coordinators.preparing[self.spec]

    async def prepare(
        self,
        route: str,
        tenant: str | None,
        content: bytearray,
        guess: Addressee | None = None,
        alias: str | None = None,
    ) -> ParsedRequest | DirectReply | Addressee:
        """The body may call the model `alias` too. Raises ApiError."""
        label = Label((*self.facts.names, *filter(None, [alias])), self.facts.fingerprint, guess)
        with self.in_use():
            return await self._preprocessor.prepare(route, tenant, label, content)

    async def with_echoes_cut(self, request: ParsedRequest) -> ParsedRequest:
        if not (request.cut_to and request.options.echoes_prompt):
            return request
        question = msgspec.msgpack.encode([prompt.job.prompt for prompt in request.prompts])
        echoes = msgspec.json.decode(await self._ask(ECHOES, request.tenant, question))
        prompts = (replace(prompt, echo=echo) for prompt, echo in zip(request.prompts, echoes, strict=True))
        return replace(request, prompts=tuple(prompts))

    async def check_schema(self, tenant: str, question: bytes) -> str | None:
        try:
            flaw: str | None = msgspec.json.decode(await self._ask(SCHEMA_CHECK, tenant, question))
        except ApiError as error:
            if error.code == "too_costly":  # It would be so on every gateway.
                problem = "The output takes too much time or memory to check against its schema. Simplify it."
                raise ApiError(400, error.code, problem) from None
            problem = f"This gateway could not check the output against its schema ({error.code})."
            raise ApiError(503, "unavailable", f"{problem} It can be resumed.") from None
        return flaw

    async def _ask(self, work: str, tenant: str, question: bytes) -> bytes:
        answer = await self.prepare(work, tenant, bytearray(question))
        assert isinstance(answer, DirectReply)
        return answer.json
