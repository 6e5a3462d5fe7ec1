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

The test's synthetic load shows that no share of drafts can reach its bound of 0.8:

| the 130 easy streams | their median | of their speed alone | first token's p99 |
|---|---|---|---|
| Alone | 27.6 | 1 | 0.7 s |
| Beside only the prompts of the 170, which end at their first token | 19.3 | 0.70 | 1.4 s |
| Beside the 170 hot streams | 16.3 | 0.59 | 1.6 s |
| Beside the same 170, but accepting as well as they do | 12.1 | 0.44 | 1.6 s |
| Beside the hot ones, if waiting prompts add nothing to a draft's price | 18.8 | 0.68 | 4.5 s |
| Speculation off | 5.0 | | 1.6 s |

So streams that accept badly cost the easy ones less than as many that accept well. The last change breaks the bound on first tokens, and was not kept.

A share of the drafts for each tenant ([T415](t415-no-share-of-the-draft-budget.md)) changes nothing here, where each stream is its own tenant: they still keep 0.59.

## Test

`tests/known_issues/test_speculation.py` has the same load with synthetic drafts, and is expected to fail: the easy streams keep 0.59, and it asks for 0.8.
