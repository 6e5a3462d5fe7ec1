# S386: A front that is taken over can run an admitted job again for a day

State: open

## How it showed

From a review of the accounts' design.

## Cause

A grant lets any core carry a stream without asking the one that admitted it, which may be lost. So it outlasts a revocation and passes limits, and no core remembers that its job has ended.

## Fix

None. All cores would have to know of every spent grant. `relay remove` shuts the front out.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
