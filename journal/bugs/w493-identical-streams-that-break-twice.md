# W493: Identical streams that each break twice are billed too much

State: open

## How it showed

Found by an independent test of the accounts. Eight streams with one prompt and seed were billed 2,262 output tokens for 1,920.

## Cause

A resume may follow another stream's resume, which has its tokens too. Several are then chained to one choice, which is forgiven only its own length of repeated tokens.

## Fix

None. Preferring first attempts was weighed, and not built: it would give more resumes to abandoned twins, as in W381. Lines do not say when a stream ended, which would part resumes that ran together.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
