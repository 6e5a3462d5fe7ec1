# H26: The tenants that came first in a step took all of its time for grammars

State: mended. While any tenant is shut out, each pays for a share divided among all.

## How it showed

We found it by reading, while mending [H23](h23-long-json-stalls.md), and showed it in virtual time. Eight tenants each wanted a fifth of a stage for masks, and the last got none for 28 s of 30.

## Cause

[H4](h4-grammar-kills-stage.md) gave all tenants together four fifths of a stage. Rows come in the same order in every step, so the first tenants always used that up.

## Fix

For 2 s after the joint limit has made a tenant wait, all work is charged as if each tenant that wants time had an equal part of half the stage.
Counting only those that were shut out was tried first, and still starved the last of eight.

## Test

`test_tenants_that_fill_a_stage_with_grammars_between_them_all_get_some_of_it`, in `tests/simulator/test_grammars.py`.

## Cost

While tenants compete so, grammars get half of a stage and not four fifths.
