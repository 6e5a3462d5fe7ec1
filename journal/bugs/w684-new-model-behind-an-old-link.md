# W684: a new model was taken for a known one, if a link that had been served now led to it

State: mended

## How it showed

An independent test of the fix of [L600](l600-respelt-model-undoes-a-replacement.md) found it.

## Cause

Old spellings were followed to where they lead today.

## Fix

Each is noted in full once, and after that is not followed again.

## Test

`tests/agent/test_served.py`: “a model is new though a link”.

## Cost

None.
