"""A front's own metrics, over all its processes: of its requests, under vLLM's names, and of its event loops.

Each choice counts as one request.
"""

from collections.abc import Iterator
from hashlib import sha256

from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from relay.front.monitoring.shared_counts import SharedCounts, SharedHistogram
from relay.gateway.event_loop import LAG_SECONDS

_FRACTIONS_OF_A_SECOND = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5)
_SECONDS = (*_FRACTIONS_OF_A_SECOND, 1, 2.5, 5, 10, 20, 60, 180, 600)
_TOKENS = tuple(step * 10**power for power in range(6) for step in (1, 2, 5))
PROMPT_TOKENS, OUTPUT_TOKENS, CARRIED = (
    "vllm:prompt_tokens",
    "vllm:generation_tokens",
    "relay:carried_streams",
)
_SHED = "relay:shed_requests"
_OUTCOMES, _SUCCESSES = "relay:requests", "vllm:request_success"
_COUNTERS = {  # Each one's meaning, and its label if it has one.
    _OUTCOMES: ("HTTP requests, by how they ended.", "outcome"),
    _SUCCESSES: ("Completed requests.", "finished_reason"),
    PROMPT_TOKENS: ("Prompt tokens served.",),
    OUTPUT_TOKENS: ("Tokens committed.",),
    CARRIED: ("Streams that lost or left a coordinator, and went on.",),
}


class RequestMetrics:
    """Those of one model's name."""

    def __init__(self, counts: SharedCounts, model_name: str) -> None:
        def histogram(name: str, meaning: str, buckets: tuple[float, ...]) -> SharedHistogram:
            self.histograms[name] = SharedHistogram(counts, self.prefix + name, meaning, buckets)
            return self.histograms[name]

        self._counts, self.histograms = counts, dict[str, SharedHistogram]()
        self.prefix = sha256(model_name.encode()).hexdigest()[:16] + "/"  # Of its cells' names.
        for name in (PROMPT_TOKENS, CARRIED):
            self.add(name, 0)
        self.values, self.output_cell = counts.values, counts.cell(self.prefix + OUTPUT_TOKENS)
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

    def add(self, counter: str, amount: float = 1) -> None:
        self._counts.add(self.prefix + counter, amount)

    def count_outcome(self, outcome: str) -> None:
        self.add(f"{_OUTCOMES}/{outcome}")

    def count_success(self, finish_reason: str) -> None:
        self.add(f"{_SUCCESSES}/{finish_reason}")


class FrontMetrics(Collector):
    def __init__(self, counts: SharedCounts) -> None:
        self._counts, self._models = counts, dict[str, RequestMetrics]()
        self.lag_s = SharedHistogram(
            counts, "relay:event_loop_lag_seconds", "How late a timer ran.", LAG_SECONDS
        )

    def count_shed(self) -> None:
        self._counts.add(_SHED)

    def of(self, model_name: str) -> RequestMetrics:
        """A name's counts go on when its model is replaced."""
        if model_name not in self._models:
            self._models[model_name] = RequestMetrics(self._counts, model_name)
        return self._models[model_name]

    def collect(self) -> Iterator[Metric]:
        totals, lag_s = self._counts.totals(), self.lag_s
        counters = {
            name: CounterMetricFamily(name, meaning, labels=["model_name", *label])
            for name, (meaning, *label) in _COUNTERS.items()
        }
        histograms: dict[str, HistogramMetricFamily] = {}
        for model_name, model in self._models.items():
            for cell, total in totals.items():
                name, *label = cell.removeprefix(model.prefix).split("/")
                if name in counters:
                    counters[name].add_metric([model_name, *label], total)
            for name, each in model.histograms.items():
                family = HistogramMetricFamily(name, each.meaning, labels=["model_name"])
                histograms.setdefault(name, family).add_metric(
                    [model_name], each.buckets(totals), totals[each.name]
                )
        yield from (*counters.values(), *histograms.values())
        yield CounterMetricFamily(_SHED, "Requests refused unread, for want of time.", totals[_SHED])
        yield HistogramMetricFamily(lag_s.name, lag_s.meaning, lag_s.buckets(totals), totals[lag_s.name])


class ChoiceTimer:
    """Times one choice."""

    __slots__ = ("_arrived_s", "_first_s", "_latest_s", "_metrics", "_prompt_tokens", "_tokens")

    def __init__(self, metrics: RequestMetrics, prompt_tokens: int, arrived_s: float) -> None:
        self._metrics = metrics
        self._prompt_tokens = prompt_tokens
        self._arrived_s = self._first_s = self._latest_s = arrived_s
        self._tokens = 0

    def lap(self, tokens: int, finish_reason: str | None, now_s: float) -> None:
        if tokens == 0:
            return
        if self._tokens:
            self.go_on(tokens, now_s)
        else:
            self._first_s, self._latest_s, self._tokens = now_s, now_s, tokens
            self._metrics.first_token_s.observe(now_s - self._arrived_s)
            self._metrics.add(PROMPT_TOKENS, self._prompt_tokens)
            self._metrics.add(OUTPUT_TOKENS, tokens)
        if finish_reason is not None:
            self._stop(finish_reason)

    def go_on(self, tokens: int, now_s: float) -> None:
        """With tokens that are not its first."""
        metrics = self._metrics
        metrics.gap_s.observe(now_s - self._latest_s)
        metrics.values[metrics.output_cell] += tokens
        self._latest_s = now_s
        self._tokens += tokens

    def _stop(self, finish_reason: str) -> None:
        self._metrics.count_success(finish_reason)
        self._metrics.duration_s.observe(self._latest_s - self._arrived_s)
        self._metrics.prompt_length.observe(self._prompt_tokens)
        self._metrics.output_length.observe(self._tokens)
        if self._tokens > 1:
            self._metrics.token_s.observe((self._latest_s - self._first_s) / (self._tokens - 1))
