# W3287: After SIGTERM, a container's network took a slow reader's last bytes with it

State: mended

## How it showed

An independent test of the outlet ran `relay serve` in a network namespace, and took its link down once it had exited, as a container's runtime does.
The drain ended after 36 s, with status 0. Two streams that were read at 4 kB a second stopped with no ending, at 203 and 189 tokens. Each was billed for 250.

## Cause

A drain waited until the kernel had each reply. The kernel delivers that only while the network lasts.

## Fix

It waits until each client has acknowledged its reply, within the same ten minutes. Ctrl-C still waits for nobody.

## Test

`test_a_drain_waits_until_a_slow_reader_has_what_the_kernel_took` in `tests/gateway/test_slow_readers.py`.

## Cost

A client that has vanished can hold a drain for two minutes, even if its reply is small.
