# W33: A completion with `suffix` wrote on into the next file

State: mended

## How it showed

Found by a tester of the clients. An editor asked for a gap, and got `a + bother.py\nimport os`, with `stop`. `/infill` gave `a + b`.

## Cause

A model also ends a gap by the mark of a new file, which is hidden. Only `/infill` stopped at it.

## Fix

Both take the ends of a gap from `fim.ends_of_gap`.

## Test

`test_a_gap_ends_where_the_model_goes_on_to_another_file`, in `tests/gateway/test_stop_tokens.py`.

## Cost

None.
