"""What a coordinator decides about each request of a front: whose it is, whether it may run, and any answer.

A front is believed only about what its clients were sent. So this takes the tenant from the key or from a
coordinator's grant, and holds every job to the limits that an honest front has already held it to.
"""

import hashlib
import secrets
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from msgspec.structs import replace

from relay.accounts.limit_shards import ShardedLimits
from relay.accounts.limits import Hold
from relay.accounts.open_requests import Accounts, Caller, MeteredStream
from relay.coordinator.keys.api_keys import ApiKeys
from relay.coordinator.rings import Rings
from relay.gateway.errors import ApiError, not_serving
from relay.gateway.fairness import TenantShares, Turns
from relay.gateway.interface import Problem, StreamError
from relay.gateway.process_pool import ProcessPool, TooCostly
from relay.gateway.protocol.bills import Line
from relay.gateway.protocol.grants import Carried, Grant, digest_of_job
from relay.gateway.protocol.messages import Answer, Ask, Hello, Keys, Report, Standing, Start
from relay.gateway.request_limits import (
    MAX_BIASED_TOKENS,
    MAX_CHOICES,
    MAX_NAME_CHARS,
    MAX_OPEN_CHOICES,
    MAX_OPEN_PROMPT_TOKENS,
    MAX_PROMPT_LOGPROBS,
)
from relay.grammar import forms
from relay.grammar.lark.grammars import MAX_GRAMMAR_BYTES
from relay.grammar.spec import Grammar
from relay.placement.record import Record
from relay.placement.terms import Reason
from relay.ring.checks import check_submit
from relay.ring.messages import Job, ProtocolError, Submit

FRONTS_SHARES = 2  # A tenant may have open at one coordinator what this many fronts would each allow it.
# Its carried streams may bring that to so many times as much. Only this bounds a front that hoards grants.
CARRIED_SHARES = 4
MAX_KNOWN_FORMS = 4096
TOKEN_BYTES = 32  # Of memory, for one in a decoded job. A bias takes three times that.
JOBS_PATH = "/v1/completions"  # A key that opens this opens every route that makes a job.
# The reason names machines, and there is no telling yet who is an operator.
CATCHING_UP = Problem("this gateway is catching up with its cluster; its terminal says more")
_OWN_SECRET = secrets.token_bytes(32)  # Signs the grants of a coordinator that has no agent.


@dataclass(frozen=True, slots=True)
class ModelLimits:
    context: int
    vocabulary: int


@dataclass(slots=True)
class _Admitted:
    """Implements `Admitted`."""

    job: Job
    hold: Hold
    metered: MeteredStream

    async def check_limits(self) -> None:
        await self.hold.check()

    def on_accepted(self, record: Record) -> None:
        self.hold.record = record
        self.metered.on_accepted(record)

    def let_through(self, tokens: int) -> int:
        return self.hold.pace.let_through(tokens, time.monotonic())


def open_form_checker() -> ProcessPool:
    """It forks, so call this before the process has threads or much memory."""
    return ProcessPool(_flaw_in_form)


class ClusterAuthorizer:
    """Implements `Authorizer`."""

    def __init__(
        self,
        rings: Rings,
        keys: ApiKeys,
        limits: ModelLimits,
        form_checker: ProcessPool,
        answer: Callable[[Ask, str | None], Awaitable[Answer]],
        accounts: Accounts,
        tenants_limits: ShardedLimits,
        model_name: str,
        is_late: Callable[[], bool] = lambda: False,
    ) -> None:
        self._is_late = is_late
        self._accounts, self._tenants_limits, self._model_name = accounts, tenants_limits, model_name
        self._rings, self._keys, self._limits, self._answer = rings, keys, limits, answer
        self._form_checker, self._form_turns = form_checker, Turns(1)
        self._sound_forms: OrderedDict[tuple[str, bytes], None] = OrderedDict()  # By tenant and digest.
        self._choices, self._tokens, self._carried = TenantShares(), TenantShares(), Carried()

    def standing(self) -> Standing:
        return replace(
            self._rings.standing,
            keys_file=self._keys.file_digest,
            is_synced=self._keys.are_synced,
            is_late=self._is_late(),
        )

    def tenant_of(self, front: Hello, keys: Keys, path: str) -> str | None:
        if not self._keys.are_synced:
            raise not_serving(CATCHING_UP, to_operator=False)
        return self._keys.tenant_of(keys, path, is_demanded=front.demands_keys)

    async def answer(self, ask: Ask, tenant: str | None) -> Answer:
        return await self._answer(ask, tenant)

    @property
    def _secret(self) -> bytes:
        return (self._keys.word and self._keys.word.access.salt) or _OWN_SECRET

    def grant_for(self, front: Hello, start: Start) -> Grant:
        asked, shown = (start.label.serial, start.choice, digest_of_job(start.job)), start.grant
        is_good = shown and shown.admits(*asked, time.time()) and shown.is_signed(self._secret)
        if shown and is_good and self._carried.may_go_on(shown, start.committed):
            if shown.key and self._keys.is_revoked(shown.key):
                raise ApiError(401, "invalid_api_key", "The API key of this request has been revoked.")
            return shown
        of_key, key = self.tenant_of(front, start.keys, JOBS_PATH), self._keys.id_among(start.keys)
        tenant = start.job.tenant if of_key is None else of_key
        limit = self._keys.of_cluster.tenant(tenant).tokens_per_minute
        return Grant(*asked, tenant, key, self._model_name, time.time(), limit).signed(self._secret)

    @contextmanager
    def admitted(self, front: Hello, start: Start, grant: Grant) -> Iterator[_Admitted]:
        terms = self._keys.of_cluster.tenant(grant.tenant)
        job = replace(start.job, tenant=terms.name, weight=terms.weight)
        if not (
            start.choice < start.label.choices <= MAX_CHOICES and is_valid(job, start.committed, self._limits)
        ):
            raise StreamError(Reason.INVALID_JOB)
        shares = FRONTS_SHARES * max(1, len(self._rings.view.plans))
        shares *= CARRIED_SHARES if start.is_carried else 1
        has_most_choices = self._choices.held(job.tenant) >= shares * MAX_OPEN_CHOICES
        if has_most_choices or self._tokens.held(job.tenant) >= shares * MAX_OPEN_PROMPT_TOKENS:
            raise StreamError(Reason.FULL)
        tokens = size_in_tokens(start)
        caller = Caller(job.tenant, grant.key, grant.model, front.url)
        with (
            self._choices.holding(job.tenant, 1),
            self._tokens.holding(job.tenant, tokens),
            self._accounts.metering(replace(start, job=job), caller, terms) as metered,
            self._tenants_limits.holding(replace(start, job=job)) as hold,
        ):
            yield _Admitted(job, hold, metered)
        if start.is_carried and metered.generated_tokens:
            self._carried.on_generated(grant, start.committed)

    def on_told(self, lines: Iterable[tuple[_Admitted, Line]]) -> None:
        self._accounts.on_told([(admitted.metered.request, line) for admitted, line in lines])

    async def on_report(self, front: Hello, report: Report) -> None:
        await self._accounts.on_report(report, self._caller_of(front, report))
        if not report.summary:  # So that its client may start another.
            await self._tenants_limits.released(report.label.serial)

    def _caller_of(self, front: Hello, report: Report) -> Caller:
        if (grant := report.grant) and grant.serial == report.label.serial and grant.is_signed(self._secret):
            return Caller(grant.tenant, grant.key, grant.model, front.url)
        try:
            of_key = self._keys.tenant_of(report.keys, JOBS_PATH, is_demanded=front.demands_keys)
            tenant = report.tenant if of_key is None else of_key
        except ApiError:
            tenant = None
        return Caller(tenant, self._keys.id_among(report.keys), report.label.model, front.url)

    async def check_grammar(self, job: Job) -> None:
        """A stage compiles a form in its own process. It runs Lark in a helper, so that needs no trial."""
        if not (job.sampling.grammar and (form := job.sampling.grammar.form)):
            return
        name = job.tenant, hashlib.sha256(form).digest()
        if name not in self._sound_forms:
            async with self._form_turns.take(job.tenant):
                if name not in self._sound_forms:
                    await self._try_form(form)
        self._sound_forms[name] = None
        self._sound_forms.move_to_end(name)
        if len(self._sound_forms) > MAX_KNOWN_FORMS:
            self._sound_forms.popitem(last=False)

    async def _try_form(self, form: bytes) -> None:
        try:
            flaw = await self._form_checker.run(form)
        except TooCostly:
            raise StreamError(Reason.GRAMMAR_TOO_COSTLY) from None
        except TimeoutError:
            raise StreamError(Reason.UNAVAILABLE, Problem("this gateway is too slow just now")) from None
        if flaw:
            raise StreamError(Reason.INVALID_JOB)


def size_in_tokens(start: Start) -> int:
    """Each of a request's choices comes with its own copy of all this."""
    job, sampling = start.job, start.job.sampling
    grammar = sampling.grammar.size_bytes // TOKEN_BYTES if sampling.grammar else 0
    lists = (start.committed, job.prompt, job.prediction, sampling.allowed_tokens, sampling.stop_tokens)
    return sum(map(len, lists)) + 3 * len(sampling.logit_bias) + grammar


def is_valid(job: Job, committed: tuple[int, ...], limits: ModelLimits) -> bool:
    try:
        check_submit(Submit(0, 0, job, committed), limits)
    except ProtocolError:
        return False
    sampling, grammar = job.sampling, job.sampling.grammar or Grammar()
    scores = 0 if sampling.prompt_logprobs is None else len(job.prompt) * (sampling.prompt_logprobs + 1)
    sizes_and_limits = (
        (len(job.tenant), MAX_NAME_CHARS),
        (scores, MAX_PROMPT_LOGPROBS),
        (len(sampling.logit_bias), MAX_BIASED_TOKENS),
        (len(sampling.stop_tokens), MAX_BIASED_TOKENS),
        (len(sampling.allowed_tokens), 0 if sampling.grammar else MAX_BIASED_TOKENS),
        (abs(sampling.stop_from), limits.context),
        (len(grammar.form), forms.MAX_FORM_BYTES),
        (len(grammar.lark), MAX_GRAMMAR_BYTES),
    )
    return all(size <= limit for size, limit in sizes_and_limits)


def _flaw_in_form(form: bytes) -> bytes:
    """Runs in a helper."""
    try:
        forms.start(form)
    except Exception as error:  # Whatever it is, a stage would meet it too.
        return type(error).__name__.encode()
    return b""
