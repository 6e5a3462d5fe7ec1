"""Checks a peer's message against the model before it is acted on. A failure raises ProtocolError."""

import math
from typing import Protocol

from relay.backend.interface import Layers, Logprobs, Sampling
from relay.fields import Tokens
from relay.ring.messages import Batch, Commits, ProtocolError, Submit, Verdicts
from relay.speculation.windows import MAX_LEAD_IN_ROWS, Window

SPARE_SLOTS = 128  # Slots that a sequence may use beyond its length, for its draft tree's branches.
MAX_LOGPROBS = 20


class Limits(Protocol):
    """All of the model that a job is checked against."""

    @property
    def context(self) -> int: ...
    @property
    def vocabulary(self) -> int: ...


def check_submit(submit: Submit, layers: Limits) -> None:
    job = submit.job
    _require(bool(job.prompt) and len(submit.committed) < job.max_tokens, "nothing to do")
    _require(len(job.prompt) + job.max_tokens <= layers.context, "longer than the context")
    _require(len(job.prediction) <= layers.context, "a prediction longer than the context")
    _check_tokens(job.prompt + submit.committed + job.prediction, layers)
    _check_sampling(job.sampling, layers)


def check_batch(batch: Batch, layers: Layers) -> None:
    rows = sum(len(window.tokens) for window in batch.windows)
    _require(len(batch.states) == rows * layers.row_bytes, "states do not match the windows")
    for fetch in batch.fetches:
        _require(0 < fetch.limit_slots <= layers.context + SPARE_SLOTS, "longer than the context")
    for ending in batch.endings:
        if ending.moved:
            _check_moved(ending.moved, ending.length)
    _require(not batch.is_long or len(batch.windows) <= 1, "a long batch of several windows")
    sequences = set()
    for window in batch.windows:
        _check_window(window, layers)
        _require(window.rollback is None or window.sequence not in sequences, "a rollback within a batch")
        sequences.add(window.sequence)


def check_verdicts(verdicts: Verdicts, layers: Layers) -> None:
    for verdict in verdicts.verdicts:
        _check_tokens(verdict.tokens, layers)
        _require(len(verdict.tentative) in (0, len(verdict.tokens)), "trials do not match the tokens")
        _require(len(verdict.logprobs) in (0, len(verdict.tokens)), "logprobs do not match the tokens")
        _require(len(verdict.steered) <= len(verdict.tokens), "more tokens are steered than sampled")
        _check_logprobs(verdict.logprobs + verdict.prompt_logprobs, layers.vocabulary)


def check_commits(commits: Commits, vocabulary: int) -> None:
    for commit in commits.commits:
        if commit.logprobs or commit.prompt_logprobs or commit.steered:
            _require(len(commit.logprobs) in (0, len(commit.tokens)), "logprobs do not match the tokens")
            _require(len(commit.steered) <= len(commit.tokens), "more tokens are steered than committed")
            _check_logprobs(commit.logprobs + commit.prompt_logprobs, vocabulary)
    tokens = (token for commit in commits.commits for token in commit.tokens)
    _require(max(tokens, default=0) < vocabulary, "no such token")


def _check_logprobs(reports: tuple[Logprobs, ...], vocabulary: int) -> None:
    for report in reports:
        _require(all(0 <= token < vocabulary for token, _ in report.likeliest), "no such token")


def _check_window(window: Window, layers: Layers) -> None:
    _require(bool(window.tokens) and window.committed_slots > 0, "an empty window")
    _check_tokens(window.tokens, layers)
    if (parent_offsets := window.parent_offsets) is not None:
        _require(len(parent_offsets) == len(window.tokens), "backs do not match the tokens")
        for slot, back in enumerate(parent_offsets, window.start):
            _require(back == 1 or back <= slot - window.committed_slots + 1, "a parent outside the tree")
    if window.tapped_from is not None:
        tapped = len(window.tapped_slots)
        _require(0 < tapped <= len(window.tokens) + MAX_LEAD_IN_ROWS, "taps of too many rows, or of none")
        _require(len(window.taps) % tapped == 0, "taps do not match the rows")
    if window.rollback:
        _check_moved(window.rollback, window.start)
    if header := window.header:
        _require(window.rollback is not None, "an opening within an epoch")
        _require(0 < header.limit_slots <= layers.context + SPARE_SLOTS, "longer than the context")
        _check_tokens(header.text, layers)
        _check_sampling(header.sampling, layers)


def _check_moved(moved: tuple[int, ...], stop: int) -> None:
    _require(list(moved) == sorted(set(moved)), "moved slots do not ascend")
    _require(0 <= stop - len(moved) <= moved[0], "slots move only towards the start")


def _check_tokens(tokens: Tokens, layers: Limits) -> None:
    _require(not tokens or max(tokens) < layers.vocabulary, "no such token")


def _check_sampling(sampling: Sampling, layers: Limits) -> None:
    _require(
        0 <= sampling.seed < 2**64
        and 0 <= sampling.temperature < math.inf
        and 0 <= sampling.top_p <= 1
        and 0 <= sampling.min_p <= 1
        and (sampling.top_k is None or 0 < sampling.top_k < 2**63)
        and 0 < sampling.repetition_penalty < math.inf
        and math.isfinite(sampling.presence_penalty + sampling.frequency_penalty)
        and max(map(len, (sampling.logit_bias, sampling.stop_tokens, sampling.allowed_tokens)))
        <= layers.vocabulary
        and all(0 <= token < layers.vocabulary and math.isfinite(b) for token, b in sampling.logit_bias)
        and all(0 <= token < layers.vocabulary for token in sampling.stop_tokens + sampling.allowed_tokens)
        and all(0 <= (count or 0) <= MAX_LOGPROBS for count in (sampling.logprobs, sampling.prompt_logprobs)),
        "a sampling setting is out of range",
    )


def _require(condition: bool, complaint: str) -> None:
    if not condition:
        raise ProtocolError(complaint)
