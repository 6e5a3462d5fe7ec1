"""A forecast, as `relay plan` prints it."""

from collections.abc import Iterator

from relay.forecast.report import Forecast


def in_words(answer: Forecast) -> Iterator[str]:
    model, size = answer.model, f"{answer.memory_gb:g} GB"
    if not answer.stages:
        yield f"{model} fits no number of machines of {size}, with {answer.context:,} tokens of context."
        yield f"Its largest indivisible part takes over {answer.least_memory_gb:g} GB with its KV cache."
        yield "Use larger machines, a shorter context or a smaller quantization."
        return
    machines = _count(answer.machines or 0, "machine")
    if answer.fits:
        yield f"{model} fits {machines} of {size}. The fewest that it fits is {answer.fewest_machines}."
    else:
        yield f"{model} does not fit {machines} of {size}. It needs {answer.stages}:"
    for stage, layers in enumerate(answer.layers):
        weights_gb, cache_gb = answer.weights_gb[stage], answer.kv_cache_gb[stage]
        yield f"  stage {stage}: {_count(layers, 'layer')} in {weights_gb:.1f} GB, KV cache {cache_gb:.1f} GB"
    tokens = answer.kv_cache_tokens
    yield f"The KV cache holds {tokens:,} tokens, and one stream may have {answer.max_model_len:,}."
    if answer.one_stream_tokens_per_s is None:
        yield "This machine has too little memory to time a layer. For speeds, run this on a larger one."
        return
    yield from _speeds(answer)
    if answer.streams > 1 or answer.rings is None:
        yield _rings(answer, answer.stages)


def _speeds(answer: Forecast) -> Iterator[str]:
    threads = _count(answer.threads, "thread")
    yield f"With {threads} like this machine's, {answer.context:,} tokens a stream, and speculation off:"
    yield f"  one stream gets {answer.one_stream_tokens_per_s:g} tokens a second"
    if answer.streams > 1:
        each, total = answer.stream_tokens_per_s, answer.total_tokens_per_s
        yield f"  {answer.streams:,} streams on one ring get {each:g} each, and {total:g} in all"


def _rings(answer: Forecast, stages: int) -> str:
    wanted, rings = f"{answer.wanted_tokens_per_s:g} tokens a second", answer.rings
    if rings is None:
        return f"No number of rings gives a stream {wanted}."
    if rings == 1:
        return f"One ring is enough to give each {wanted}."
    return (
        f"That overloads one ring. To give each {wanted} takes {rings} rings, or {rings * stages} machines."
    )


def _count(number: int, thing: str) -> str:
    return f"{number} {thing}{'s' * (number != 1)}"
