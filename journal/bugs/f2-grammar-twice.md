# F2: A JSON schema on one machine halves speculation's speed

State: open.

## How it showed

Gemma 3 on one stage, with a `pattern` in its schema, ran at 0.53 of off. That was before H4 made each mask dearer.

## Cause

The draft tree and the verifier each follow the grammar, out of one tenant's share of time.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`. It counts the work, since virtual time does not charge for it.
