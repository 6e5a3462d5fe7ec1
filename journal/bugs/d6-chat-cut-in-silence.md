# D6: `relay chat` did not say that a limit had cut its reply

State: mended

## How it showed

Found by reading. A reply that reached `--max-tokens` or the end of the context looked like one that was finished. So did that of `relay complete`.

## Cause

Both ignored `finish_reason`.

## Fix

After `length`, they say so on standard error.

## Test

`test_relay_chat_and_complete_say_when_a_limit_cuts_a_reply`, in `tests/gateway/test_api.py`.

## Cost

None.
