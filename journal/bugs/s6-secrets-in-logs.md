# S6: Tokens and API keys reached logs, and a stranger could fill them

State: mended. A secret is printed only when the operator needs it, and a stranger causes at most 20 short lines a minute.

## How it showed

`relay up` wrote a good join token into a log that any user could read. Every start printed the API keys, and so put them in the
system's log. A stranger whose requests to join each differed could write 1 MB a second to `serve`'s output.

## Cause

`relay up` ran `serve`'s invitation, which nobody reads there. Only a refusal that was the same as the last was left out.

## Fix

`relay up` makes no invitation. `serve` makes one only while fewer machines have joined than it needs. Keys are printed once, when
they are made. Refusals are limited in number and length, and lose any control character.

## Test

`test_no_log_holds_a_token` in `tests/testbed/test_up.py`; the restart in
`tests/agent/test_serving_alone.py`; `test_a_stranger_cannot_fill_the_terminal_nor_a_restart_log_a_token` in `test_old_disks.py`.

## Cost

After a restart, an operator reads the keys in their file, and runs `relay token` to add a spare.

## Attempts to break it

Only read. Nothing was found. Refusals for want of a worker's word, which are now told too, share the same limit.
