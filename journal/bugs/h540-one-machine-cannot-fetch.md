# H540: A change that one machine cannot fetch stops the only ring for seven minutes

State: open

## How it showed

A review of what the journal admits found it, in [H196](h196-awaiting-too-few-machines.md). It takes a change on one ring's own machines, of which one cannot get the new files.

## Cause

The names move before any worker fetches. A worker has five minutes for that, since a drafter may be large, and a lack of machines then has two.

## Fix

None was tried. Shorter limits would give up changes that work. Workers should fetch before the names move, which needs a way for them to say that they have.

## Test

`tests/known_issues/test_outages.py` has an expected failure.

## Cost

None.
