# H69: A stage followed up to 4,096 costly tokens without a pause

State: mended. It looks at the tenant's debt every 5 ms.

## How it showed

Under `python -m tools attack costly-schemas`, another tenant's longest gap was 0.63 to 1.01 s in four runs, where 0.4.0 had 0.38 s. We guessed at the garbage collector, and timed it: no pause passed 50 ms.
Single pieces of grammar work took up to 0.63 s, though no token took 0.05 s. A new attack, `costly-replays`, then made a gap of 1.5 s with a `resume` of about 70 tokens.

## Cause

After a resume, a failover or a dropped trial, a grammar catches up in runs of tokens, and its tenant can be made to wait only between runs. A run doubles while a helper reports that it was quick.
The recognizer has no helper, and reported nothing. So its runs always grew, and each token of one may take 0.2 s.

## Fix

In the stage's own process, a run ends after 5 ms (`grammar/constraint.py`). The two attacks' gaps are now 0.40 and 0.46 s.

## Test

`test_catching_up_stops_when_its_tenant_is_in_debt_however_costly_each_token_is`, in `tests/ring/test_json_needs_no_helper.py`.

## Cost

A clock is read for each token that is caught up. It decides only when a token comes, and never which.
