# D3085: The status does not say why a newly distilled drafter is passed over

State: open. Found by an independent test of trained models.

## How it showed

After `relay distill`, a ring with no room for the drafter went on advising `relay distill` (P494). Also, the 8-bit cache gave a hybrid model 1.3 times the tokens, where twice was promised (P448).

## Cause

`newly_distilled` tells only the log. A hybrid's recurrent states, and every stage's output rows, keep their size in 8 bits.

## Fix

Proposed: put the reason in the present drafter's description, and have start-up give the model's own gain from `int8`. The manual now says that hybrids gain less.

## Test

Expected to fail in `tests/known_issues/test_drafters.py`, for the status.
