# H27: Three rules went by the model's context, where the KV cache was smaller

State: partly mended. `truncate_prompt_tokens: -1` is still refused there.

## How it showed

Found by a tester of the clients. A stream that had filled the cache got a 400 when it was resumed for its ending. A completion's limit past `max_model_len` got none.
And `truncate_prompt_tokens: -1` got one, and not a shorter prompt.

## Cause

Requests are parsed in helper processes, which know only the model's context.

## Fix

A resumed stream whose length is exactly that of the largest cache ends with `length`. A completion's limit is checked again at admission.

Truncating to the cache is left undone on purpose. The cache's size changes with each failover, so the same request would have another prompt, and a `resume` would join two
different streams with no sign of it. A refusal is the lesser fault. Give a number, or set `--max-model-len`.

One way round that was worked out, and not built. A reply whose prompt was cut to the cache could carry the cache's size in its `system_fingerprint`, and a `resume` would cut to the same.
But a `resume` need not send a fingerprint, and an error's `committed` has none. Such a one could not be told from a stream that began under a smaller cache. So it would either join two streams, or be refused on
every cluster, where today it works. And while a small spare stood in, a prompt would lose more of its start, with a 200.

## Test

`test_a_stream_that_filled_the_cache_and_lacks_only_its_ending_gets_that_when_it_resumes`, in `tests/simulator/test_cache_limits.py`, and the last of `tests/gateway/test_answers.py`.
What is left is expected to fail, in `tests/known_issues/test_refusals.py`.
A test in `tests/gateway/test_limits.py` had expected such a completion to run, against the documents. It now fills the cache by a chat, and expects the 400 too.

## Cost

A completion whose limit passes a small cache is now refused, where it used to run until the cache was full.
