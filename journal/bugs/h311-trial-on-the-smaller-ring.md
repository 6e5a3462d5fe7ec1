# H311: with no fault, a stream ended `cache_too_small` on the smaller of two rings

State: mended

## How it showed

Seed 41962 of the simulator, with windowed layers. An independent test then saw 4 of 8 identical JSON answers fail on two real rings, each of which held many whole contexts.

## Cause

When tokens on trial ran out of room, the core failed the stream if any larger cache existed, even if it was the model's context that had ended.

## Fix

A stream's room is never more than the context. One whose trial outgrows a ring short of that is placed on a larger, as any other is. One whose very first token is on trial at the end of its room ends `length`, with no token.

## Test

`tests/placement/test_outgrowing.py`, that seed in `tests/simulator/test_seeds.py`, and `test_an_answer_whose_first_token_is_on_trial_as_the_context_ends_is_empty`.

## Cost

With no larger ring left, the error comes after the usual 25 s and not at once. A request for its prompt's scores whose first token never leaves its trial still gets an error, since the scores come with that token.
