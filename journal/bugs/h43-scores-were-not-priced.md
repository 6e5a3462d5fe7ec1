# H43: Scored prompts stopped a ring of one stage for everyone

State: mended

## How it showed

Found by a tester of the core. On Gemma 3 270M, after 250 short scored prompts with a cached start, as lm-eval sends them, one of 2,000 tokens took a
step of 8 s. Another tenant got 503s (P96, P30, P32). On a shared core the step passed 10 s, and the healthy worker exited as hung (P10).

## Cause

Each scored row costs the LM head, 3.5 ms there, whether its layers are computed or recalled. Nothing counted that. A single stage scores after its step
has been timed, and the recalled rows drove its cost of a row towards zero, so steps grew to 2,048 rows.

## Fix

The last stage times its scores apart from its rows, and reports `score_s`. Until then a score is taken to cost two rows through the whole model.
A scored row weighs that much more in a step's budget, in deciding that a prompt is long, and in the queue that gateways are told of.
A chunk's scores take no longer than the longest ordinary step, or 0.1 s, though it has at least 16 rows. A single stage counts them in sharing its time between the lanes.
Rows that were recalled to be scored no longer lower the first or last stage's cost of a row.

Two leads were mended with it. Scores are left out of the work by which a last stage is compared with its twin's, since only one may have been asked for any.
And a scored prompt's `cached_tokens` was cut to the size of its first chunk. It is now what the first stage had, even if a later one has just been replaced.

## Test

`tests/simulator/test_scoring.py`, and `test_a_scored_prompt_counts_all_that_is_cached_though_it_is_sent_in_chunks` in `tests/simulator/test_cached_tokens.py`.

## Cost

A load has a new field. Scored prompts go in smaller chunks. A cached row that is scored is budgeted as if it were computed too, since a later stage may lack it,
so short scored prompts may be paced more slowly than they need be. That was not measured.
