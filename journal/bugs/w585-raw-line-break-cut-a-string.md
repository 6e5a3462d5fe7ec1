# W585: A raw line break or an unknown escape cut or changed a guided string

State: mended. The request ends with `invalid_output`.

## How it showed

Found by an independent test of the clients. SmolLM2's file of three lines arrived as `import os`, and `\d+` as a line break and a plus, each as a success.

## Cause

JSON refuses those characters, so they were replaced like any token, often by the closing quote.

## Fix

In free text they are a dead end. That is a string with no pattern, format or list, and with room for 100 characters.
Writing the escape for the model was considered. But a replacement is one token, and after a lone backslash nothing in the text says which escape was meant.

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

With [W586](w586-quote-before-a-comma.md) and [W422](w422-guidance-replaces-a-value.md), 21 of the toy's 200 answers with a name and an age fail, where 2 did.
Under ten plain schemas, so do 4 of SmolLM2 135M's 60 answers. One had `4.5` for an integer, and three a character that JSON refuses.
