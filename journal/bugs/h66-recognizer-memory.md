# H66: An object of 4,000 keys took 330 MB of a stage

State: mended. A process's caches have one limit together.

## How it showed

Found by measuring. Under `json_object`, an output with 4,000 keys held 332 MB, which grew by the square of the keys. An array with a pattern for each of 1,500 items held 82 MB, from a schema of 38 kB.

## Cause

The cache of the keys that may come next kept a set of all those before, and was not charged for it. Each pattern's first place, with its tables, was kept for good.
And each schema had a limit of its own, so a request had one for each of its tools.

## Fix

The set is charged. Only a pattern's terms are kept for good, for 65,536 characters of patterns in a schema. When all caches together hold too much, the largest are emptied (`grammar/work.py`). That changes no token and no charge.

## Test

The cases `a wide output` and `many patterns in turn` of `test_a_hostile_schema_holds_little_memory`, and `test_the_largest_caches_are_emptied_when_all_together_hold_too_much`.

## Cost

A parsed schema is not in that limit. It takes up to 30 times its size, for as long as its stream keeps it: see [Safety](../safety.md#bounds-on-grammars).
