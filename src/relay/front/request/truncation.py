"""Fits a prompt to the KV cache under `truncate_prompt_tokens: -1`. Only the event loop knows that size.

The size changes with a failover. What must always hold: a stream is resumed with the prompt that it began
with. Only its `system_fingerprint` says how that was cut, so a `resume` without one is refused.
"""

from msgspec.structs import replace

from relay.front.request.parsed_request import ParsedRequest, Prompt
from relay.gateway.errors import bad_field


def fitted(request: ParsedRequest, present_context: int) -> ParsedRequest:
    """With as much of each prompt as leaves room for the output, if it asks for that."""
    asked = request.truncation
    if asked is None:
        return request
    if request.is_by_tokens_alone:
        problem = "needs its stream's system_fingerprint, which says where truncate_prompt_tokens: -1 cut"
        raise bad_field("resume", f"{problem} its prompt")
    context = asked.context or present_context
    kept = context - asked.output_tokens
    if all(len(each.job.prompt) <= kept for each in request.prompts):
        return request
    if kept <= 0:
        raise bad_field("truncate_prompt_tokens", f"must leave between 1 and {context} tokens")
    return replace(request, prompts=tuple(_last(kept, each) for each in request.prompts), cut_to=context)


def _last(kept: int, prompt: Prompt) -> Prompt:
    tokens, sampling = prompt.job.prompt[-kept:], prompt.job.sampling
    lost = len(prompt.job.prompt) - len(tokens)
    sampling = replace(sampling, stop_from=max(0, sampling.stop_from - lost))
    return replace(prompt, job=replace(prompt.job, prompt=tokens, sampling=sampling))
