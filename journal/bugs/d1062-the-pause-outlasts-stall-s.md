# D1062: The documents understated what a slowed stream costs a change

State: mended

## How it showed

An independent test of the fix of [H950](h950-change-ends-slowed-streams.md) found it. One slowed stream kept a change on the only ring in its pause for 130 s. Other tenants' requests failed after 52 s, and then got a 503 at once.

## Cause

The documents said only that new requests wait. They do so for at most `--stall-s`, as P269 says.

## Fix

[The page](../../docs/changing-models.md#what-a-replacement-does) and H950's cost say so.

## Test

None: only documents have changed.

## Cost

None.
