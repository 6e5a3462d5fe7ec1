# W380: A resume counts again if its finished answer is older than the latest 200,000

State: open

## How it showed

From a review of the accounts' design.

## Cause

A finished choice's line takes 500 bytes on every gateway, so only so many are kept. Without it, a resume cannot be told from a forged one.

## Fix

None. It needs proof that the client carries, such as a sealed id.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
