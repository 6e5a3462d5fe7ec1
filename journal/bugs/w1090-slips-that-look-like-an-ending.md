# W1090: A slip that looks like an ending still drops or invents values

State: mended, by [deciding by position](../guided-by-position.md). The sections below tell of the earlier rules, which that replaced.

## How it showed

An independent test of the fix of [W1080](w1080-other-slips-change-values.md) found it, in one run of a scripted model. `[1 << 2, 3]` arrived as `[1,2,3]`.
After an object's member, each of `<!-- c -->`, `)`, `,,` and `, ...,` dropped the members that followed.

## Cause

`<` and `)` may begin a closing mark or a wrong bracket, which guidance mends, so W1080's fix lets them through. After a comma on trial, only a comment or `'` is a dead end.

## Fix

Failing at any text after such a comma was tried, and failed a forced call ([W1041](w1041-later-members-dropped.md)). Nothing was tried for `<` and `)`: one byte does not tell the two cases apart, so they need a trial.

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

None.
