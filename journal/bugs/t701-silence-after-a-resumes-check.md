# T701: A stream could be silent for 10 s after its resume had been checked

State: mended

## How it showed

The audit's `usage`, seed 7101, on cores that another cluster shared: two streams had their 200 after 20.0 s, and then silences of 7 and 11 s (P28). A second such run did not show it.

## Cause

Found by reading. Only a resume whose check is still running has its 200 at 20 s. Once the check ended, the wait for the first token began with a whole 5 s, whenever the last keep-alive had been sent.

## Fix

That wait ends when the next keep-alive is due, as every later one does.

## Test

`test_a_keep_alive_that_is_nearly_due_as_a_check_ends_is_not_put_off` in `tests/gateway/test_resume_checks.py`.

## Cost

None.
