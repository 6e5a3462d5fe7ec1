"""This gateway's own metrics: of its requests, under vLLM's names, and of its event loop.

Each choice counts as one request.
"""

import asyncio
import time

from prometheus_client import CollectorRegistry, Counter, Histogram

_FRACTIONS_OF_A_SECOND = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5)
_SECONDS = (*_FRACTIONS_OF_A_SECOND, 1, 2.5, 5, 10, 20, 60, 180, 600)
_TOKENS = tuple(step * 10**power for power in range(6) for step in (1, 2, 5))
LAG_PERIOD_S = 0.02
_LAG_SECONDS = (0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1, 5)


class RequestMetrics:
    def __init__(self, registry: CollectorRegistry, model_name: str) -> None:
        def counter(name: str, meaning: str, *labels: str) -> Counter:
            return Counter(name, meaning, ["model_name", *labels], registry=registry)

        def histogram(name: str, meaning: str, buckets: tuple[float, ...]) -> Histogram:
            family = Histogram(name, meaning, ["model_name"], registry=registry, buckets=buckets)
            return family.labels(model_name)

        self._model_name = model_name
        self._outcomes = counter("relay:requests", "HTTP requests, by how they ended.", "outcome")
        self._successes = counter("vllm:request_success", "Completed requests.", "finished_reason")
        self.prompt_tokens = counter("vllm:prompt_tokens", "Prompt tokens served.").labels(model_name)
        self.output_tokens = counter("vllm:generation_tokens", "Tokens committed.").labels(model_name)
        self.first_token_s = histogram(
            "vllm:time_to_first_token_seconds", "Wait for the first token.", _SECONDS
        )
        self.gap_s = histogram("vllm:inter_token_latency_seconds", "Time between chunks.", _SECONDS)
        self.token_s = histogram(
            "vllm:request_time_per_output_token_seconds", "A request's mean time for a token.", _SECONDS
        )
        self.duration_s = histogram("vllm:e2e_request_latency_seconds", "Time to the last token.", _SECONDS)
        self.prompt_length = histogram("vllm:request_prompt_tokens", "Tokens in a prompt.", _TOKENS)
        self.output_length = histogram("vllm:request_generation_tokens", "Tokens in an output.", _TOKENS)

    def count_outcome(self, outcome: str) -> None:
        self._outcomes.labels(self._model_name, outcome).inc()

    def count_success(self, finish_reason: str) -> None:
        self._successes.labels(self._model_name, finish_reason).inc()


class ChoiceTimer:
    """Times one choice."""

    def __init__(self, metrics: RequestMetrics, prompt_tokens: int, arrived_s: float) -> None:
        self._metrics = metrics
        self._prompt_tokens = prompt_tokens
        self._arrived_s = self._first_s = self._latest_s = arrived_s
        self._tokens = 0

    def lap(self, tokens: int, finish_reason: str | None, now_s: float) -> None:
        if tokens == 0:
            return
        if self._tokens == 0:
            self._first_s = now_s
            self._metrics.first_token_s.observe(now_s - self._arrived_s)
            self._metrics.prompt_tokens.inc(self._prompt_tokens)
        else:
            self._metrics.gap_s.observe(now_s - self._latest_s)
        self._latest_s = now_s
        self._tokens += tokens
        self._metrics.output_tokens.inc(tokens)
        if finish_reason is not None:
            self._stop(finish_reason)

    def _stop(self, finish_reason: str) -> None:
        self._metrics.count_success(finish_reason)
        self._metrics.duration_s.observe(self._latest_s - self._arrived_s)
        self._metrics.prompt_length.observe(self._prompt_tokens)
        self._metrics.output_length.observe(self._tokens)
        if self._tokens > 1:
            self._metrics.token_s.observe((self._latest_s - self._first_s) / (self._tokens - 1))


async def watch_loop(registry: CollectorRegistry) -> None:
    """Measure how late the event loop runs, since every stream's tokens are late by as much.

    Never returns.
    """
    lag = Histogram(
        "relay:event_loop_lag_seconds", "How late a timer ran.", registry=registry, buckets=_LAG_SECONDS
    )
    while True:
        due_s = time.monotonic() + LAG_PERIOD_S
        await asyncio.sleep(LAG_PERIOD_S)
        lag.observe(max(0, time.monotonic() - due_s))
