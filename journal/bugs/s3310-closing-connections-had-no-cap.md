# S3310: Callers with no key could keep a front busy with closing connections

State: mended. Found by an independent test of W3286's fix, which caused it. It was in no release.

## How it showed

3,000 clients asked for one reply with `Connection: close`, and did not read it. The front held 3,022 descriptors, and used 0.66 of a core.

## Cause

Each closing connection waited for its client's acknowledgement, looked every 50 ms, and counted towards no limit.

## Fix

They count among the 2,048 idle connections, and one that is evicted is left to the kernel. The looks back off to 5 s. The same clients now hold 2,066 descriptors, and 0.06 of a core (one run on a busy Xeon Ice Lake).

## Test

`test_closing_connections_count_as_idle_and_the_evicted_still_get_their_replies`.
