# W391: a chat that is resumed by its tokens alone on a smaller cluster ends `length` early

State: partly mended

## How it showed

[W330](w330-answer-cut-and-called-finished.md) left it. It takes a `resume` with no fingerprint, on another cluster, whose KV cache the answer fills. A completion is safe, since its `max_tokens` says what had to fit.

## Cause

Nothing in the request says what room its answer began with, and the tokens are the same under any.

## Fix

The same request must end `length` on the cluster that began it, so a cluster has to know which answers it began. Its accounts already did. Each line of usage now has the size that its reply's fingerprint had (`gateway/accounts/origins.py`).
A `resume` by tokens alone that may fill the cache asks for it, and goes on as if it had brought that fingerprint. One that the accounts do not know is owed the model's whole context, and so ends `cache_too_small`.

That also mends what [W42](w42-new-setting-cuts-an-answer.md) cost: an answer that began under the smaller cache ends `length`, though the cluster once had a larger.

## Test

`test_a_chat_that_began_elsewhere_is_not_given_this_clusters_room_even_by_a_second_resume`, and the first of `tests/agent/test_shrunken_cache.py`.

## Cost

An index on the accounts, and one question to a core. An answer whose gateway died before its first line reached another gets `cache_too_small` where `length` was right.

## What is left

If one tenant sent the same request, seed included, to both clusters, the resume is taken for the one that began here, and ends `length` where that did.
No fix is possible. The two resumes are the same bytes, sent to a cluster in the same state, and P26 demands `length` for the one that began here.
`tests/known_issues/test_resuming.py` has the expected failure.
