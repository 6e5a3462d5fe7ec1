# W66: One keyword of an older draft switched off the check of newer ones

State: mended. No draft is used that would pass over a keyword.

## How it showed

Found by putting each keyword that only the final check enforces beside an older one, in a schema with no `$schema`. Beside OpenAPI's `exclusiveMinimum: true`, 9 of 15 such keywords let an invalid answer through as a success, `if` and `contains` among them. Beside a tuple as Pydantic 1 writes it, 5 did.

## Cause

The validator tried one draft after another until the schema was valid. An older draft takes a newer keyword for a note.

## Fix

Flags on bounds become numbers (`front/tools/older_schemas.py`), and draft 2019-09, which has both the tuples and the newer keywords, is tried before draft 7. A schema that no one draft would check whole gets a 400.

## Test

`test_one_older_keyword_does_not_switch_off_the_newer_ones` and the one after it, in `tests/gateway/test_older_schemas.py`.

## Cost

A schema that itself names draft 7 is still read as draft 7, in which `dependentRequired` means nothing.
