# H27: Three rules went by the model's context, where the KV cache was smaller

State: mended.

## How it showed

Found by a tester of the clients. A stream that had filled the cache got a 400 when it was resumed for its ending. A completion's limit past `max_model_len` got none.
And `truncate_prompt_tokens: -1` got one, and not a shorter prompt.

## Cause

Requests are parsed in helper processes, which know only the model's context.

## Fix

A resumed stream whose length is exactly that of the largest cache ends with `length`. A completion's limit is checked again at admission.

`-1` is applied a second time at admission, which knows the cache (`front/request/truncation.py`). The cache's size changes with a failover, so the same request
could have another prompt, and a `resume` would join two streams with no sign of it. So a reply whose prompt was cut to the cache has that size after its `system_fingerprint`,
an error's `committed` has the fingerprint whenever `-1` was asked for, and a `resume` is cut as its fingerprint says. For one without a fingerprint, see [W75](w75-resume-of-a-cut-prompt.md).

Cutting to the largest cache that the cluster has ever had was considered, since that figure seldom changes. But the roster keeps it for good, so a cluster that was
restarted with less memory would refuse `-1` for ever.

## Test

`test_a_stream_that_filled_the_cache_and_lacks_only_its_ending_gets_that_when_it_resumes`, in `tests/simulator/test_cache_limits.py`, and the last of `tests/gateway/test_answers.py`.
`tests/gateway/test_truncation.py` has the truncation.
A test in `tests/gateway/test_limits.py` had expected such a completion to run, against the documents. It now fills the cache by a chat, and expects the 400 too.

## Cost

A completion whose limit passes a small cache is now refused, where it used to run until the cache was full.

While a small spare stands in, a prompt under `-1` loses more of its start.
