# H203: After a hang-up, a tenant was refused though it had no stream open

State: mended

## How it showed

With `--max-streams 1`, a request through another gateway 30 ms after a hang-up got a 429, 15 times of 15. And one with more choices than the limit was told to retry in a second, for ever.

## Cause

A core called the arbiter at once only when a reply was complete. Other endings waited for a timer of 0.25 s.

## Fix

Every ending calls it. Too many choices get a 400.

## Test

The last of `tests/gateway/test_tenant_limits.py`, and `test_more_choices_than_the_limit_are_refused_for_good`.

## Cost

A request that reaches the arbiter before the news of the hang-up was still refused: [H520](h520-a-request-outran-its-hang-up.md).
