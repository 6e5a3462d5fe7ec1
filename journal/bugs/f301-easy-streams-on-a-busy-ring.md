# F301: On a busy ring, streams that accept well lose over half their speed beside those that do not

State: open. Nearly all of the loss is to the others' prompts and tokens, and not to their wrong drafts.

## How it showed

An independent review of `df50ad1e` named the figure in `docs/speculation-limits.md` as batch starvation.

## Cause

The prompts of `starve` are 136,000 rows in 20 s. On `busy` those alone take 82% of a stage, and they outrank drafts. In virtual time, on recorded traces:

| the 130 easy streams | their median, tokens a second | the hot streams' | total |
|---|---|---|---|
| Alone | 44.8 | | 2,281 |
| Beside 170 hot ones | 20.1 | 9.0 | 1,972 |
| With no fairness boost for slow streams | 22.6 | 8.5 | 1,881 |
| The hot ones get no drafts, and both guards are off | 22.6 | 4.9 | 1,133 |
| The hot ones ask for no drafts, so the floor holds the others back | 10.7 | 5.0 | 1,135 |

## Fix

None. Taking away every draft of the hot streams wins back a tenth of the loss, and costs 43% of the total. More would need drafts to outrank prompts,
which fixed windows do: their first tokens wait three times as long.

## Test

`tests/known_issues/test_speculation.py` has the same load with synthetic drafts, and is expected to fail: the easy streams keep 0.59, and it asks for 0.8.
