# W391: a chat that is resumed by its tokens alone on a smaller cluster ends `length` early

State: mended

## How it showed

[W330](w330-answer-cut-and-called-finished.md) left it. It takes a `resume` with no fingerprint, on another cluster, whose KV cache the answer fills. A completion is safe, since its `max_tokens` says what had to fit.

## Cause

Nothing in the request says what room its answer began with, and the tokens are the same under any.

## Fix

Such a `resume` is owed all the room that it could have had, so it ends `cache_too_small` if it fills the KV cache. That [narrows P26](../resume-by-tokens-alone.md).

The first fix looked the room up in the accounts. It took a resume from another cluster for an identical request that had begun on this one, and so could still end `length` early.

## Test

`test_tokens_alone_are_not_given_the_room_of_an_identical_request_even_by_a_second_resume`, in `tests/gateway/test_resume_checks.py`, and the first of `tests/agent/test_shrunken_cache.py`.

## Cost

An answer that began under this very cache gets the error where `length` was right. With its fingerprint it still ends `length`.
