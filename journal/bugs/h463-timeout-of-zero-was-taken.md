# H463: `stall-s=0` was taken, and failed every request

State: mended

## How it showed

An independent test of the core set it with `relay config`. Also, `stall-s=inf` was taken and shown as a blank.

## Cause

The least value was 0, which reads as no limit and means at once. JSON has no infinity, so the reply had a null.

## Fix

`relay config` and `relay serve` refuse 0 for `stall-s` and `suspect-after-s`, and name `inf`. The reply shows the number that is stored for that, 1e+09.

## Test

`test_a_bad_setting_is_refused_with_the_reason`, and `test_serve_takes_no_timeout_of_zero`.

## Cost

None. A tiny value is still taken at its word.
