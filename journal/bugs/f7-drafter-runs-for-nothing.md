# F7: A middling drafter slows a busy ring

State: open.

## How it showed

24 streams over short links run at 0.85 of off, in virtual time.

## Cause

It runs on every token, charged 0.3 of its cost, although hardly any of its drafts are sent.

## Fix

None has been tried yet.

## Test

It is expected to fail, in `tests/known_issues/test_floor.py`.
