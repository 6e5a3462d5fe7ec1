# S412: A keys file that is half written as its gateway starts gives a key half of its tenant's name

State: open

## How it showed

From a review of this journal. A real gateway served a key whose line had no end.

## Cause

It has the same bytes as a whole file from a tool that ends no line, as many stores of secrets do.

## Fix

None. It lasts only until the file is whole. Write the file under another name, and rename it.

## Test

`tests/known_issues/test_keys.py` is expected to fail.

## Cost

None.
