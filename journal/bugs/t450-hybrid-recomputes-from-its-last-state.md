# T450: After a restart, a hybrid model's next turn computes all that follows its last saved state

State: open.

## How it showed

A review of loosened tests ([D301](d301-loosened-tests.md)) found that a test of the store had its texts cut from 800 tokens to 770. At 800, six next turns compute 198 rows, and the test's bound is under 192.

## Cause

A recurrent layer's state is saved only at fixed multiples of tokens, and not where a text ends. Here the last is at 768, so each turn computes 33 rows.
The full store loses nothing: one with ample room computes the same 198.

## Fix

None was tried. It would take one more state for each turn, of 66 MB for a 35B model.

## Test

`tests/known_issues/test_stored_states.py` is expected to fail. `test_a_full_store_serves_a_hybrids_next_turns_as_well_as_an_ample_one` holds what is true today.
