# W720: A model's own `"delete"` became the listed `"delete_all"`

State: mended in 0.6, where the request ended with `invalid_output`. **0.7 took that fix out, on purpose.**

In an answer under a schema, Relay may again choose a listed label, so `"delete"` can become `"delete_all"`. It may also replace a `null`, and continue an array under its `minItems`.
The request succeeds, and its `steered` lists each token that Relay chose. A client that wants none must check that list. In a tool call, such a request still fails unless it says `steer`.

## How it showed

A review of the promises found that the fix of [H593](h593-plain-enum-failed.md) had broken P124 again. An array that the model had closed was likewise filled to its `minItems`.

## Cause

A value that the guide began must be completed, and one that the model wrote must not. Both are the same text, and a grammar's state knew only the text.

## The fix in 0.6

Whether a token was the model's own draw also follows from the tokens before it. The last stage notes the positions at which it replaced a draw (`grammar/own_tokens.py`).
A listed string or an array that is ended too soon is a dead end if none lies within it.

After a resume, a failover or a preemption the stage has not seen the earlier draws. If it then needs them, it halts the sequence, which starts again and sends the output's rows for one more draw each, as in scoring a prompt. That is one trip, and only there.

Rejected: holding a listed value back until it is whole loses who wrote it at a resume inside it. Marking the guide's choice in the text would change what the model reads. Choosing another label would keep P124's letter, and turn `"keep"` into `"delete"`.

0.7 replaced the rule by [one of position](../guided-by-position.md), and deleted that file. This entry went on saying that the request fails, until an independent review noticed.

## Test

In `tests/gateway/test_own_values.py`, `test_in_an_answer_relay_chooses_the_shape` shows today's rule. `tests/simulator/test_steered.py` shows that `steered` is exact.

## What the fix in 0.6 cost

Plain requests that fail, at temperature 0. Half had the labels or the schema in their prompts.

| | SmolLM2 135M | 360M |
|---|---|---|
| Of 48 classifiers, if every early end failed | 20 | 14 |
| Of those, now | 4 | 7, none with the labels in its prompt |
| Of 24 lists with `minItems`, before and now | 2, 6 | 0, 4 |

The labels that still fail are the case that P124 forbids: the model's own `"bug"` for `"bug report"`, or `"high"` for `"high_priority"`. No rule can complete those and not `"delete"`.
The toy fails 10 more of 200 drawn schemas, each with an empty string where a label is due. In Qwen3-Coder's format it leaves one empty in 7 of 12 forced calls.
