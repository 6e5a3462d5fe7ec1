# H532: A valid GBNF grammar that recurs and lists thousands of names is `too_costly`

State: open

## How it showed

[W29](w29-gbnf-as-another-language.md) left it. Free text in a grammar that recurs may likewise end `grammar_too_costly` under a large vocabulary.

## Cause

Names that could run into each other are split into characters, so that the grammar means what it does in llama.cpp. That work grows faster than their number.

## Fix

None yet. The error is explicit.

## Test

`test_a_grammar_that_recurs_may_list_many_names`, in `tests/known_issues/test_answers.py`, is expected to fail.

## Cost

None.
