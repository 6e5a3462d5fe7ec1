# H68: An answer that had filled the context got a 400 when it was resumed

State: mended. It gets its `length` again.

## How it showed

With a prompt that left 20 tokens of the context, an answer ended with `length` within a trial, after 2 tokens. Resumed after those, it got `too_large`: "The prompt is too long".

## Cause

A resumed stream that gains no token counted as finished only if its committed tokens alone filled the cache.

## Fix

So does one that was accepted, and then filled it with tokens on trial (`coordinator/rings.py`).

## Test

`test_such_an_answer_gets_the_same_ending_when_it_is_resumed_after_its_last_token`, in `tests/simulator/test_trials.py`.

## Cost

A request whose very first token is still on trial when the context ends has no output at all, and still gets that 400.
