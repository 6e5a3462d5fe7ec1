# W200: A resumed stream was billed twice, or as another model or stream

State: mended

## How it showed

- A greedy stream that was resumed without a seed, as is allowed, counted as two requests and 250 tokens. Its client was told one, and 200.
- One token of `small`, resumed for 600 on `toy`, was all billed as `small`.
- An answer that had been finished through a second core absorbed an earlier, unrelated resume of the same prompt and seed.
- By reading: among broken streams that asked the same, a resume joined any. So a later hang-up could lower the total.

## Cause

Lines were matched by prompt and seed alone, and then by their random names. A greedy request draws a seed that it does not use.

## Fix

The digest has the model, and a seed only if that matters. A resume joins the stream that broke nearest to where it begins, and never a first attempt that was complete.

## Test

The greedy stream and the damaged page of `tests/agent/test_tenants.py`, the second model of `test_models.py`, and `test_a_resume_joins_the_stream_that_it_follows_among_others_that_asked_the_same`.

## Cost

One more column. Lines still have no order in time. So a later hang-up that is nearer takes the resume over, which can move that request to the earlier day.
