# H90: Large grammars made a front drop every link, and ended other tenants' streams

State: mended

## How it showed

Two tenants each sent 30 requests with `n: 64` and a Lark grammar of 124 kB, all within the limits. The front dropped its link to each core in turn, saying "the peer is not reading".
No node had failed by then. 40 requests got a 503, and a third tenant's stream ended `stalled`.

## Cause

A request's choices share one grammar, but each choice's `Start` was encoded at once, with its own copy. Those passed the 256 MiB that may wait on a link.
The next core was then sent them all again, with the same result. A core also kept every copy, and counted none against the tenant's share.

## Fix

A `Start` is encoded only as it leaves, tenants take turns, and one that is closed first never leaves. A core counts grammars and biases in a tenant's share.
With the same load, and a core killed too, no link was dropped and no stream failed in 95 s. 28 of the 60 requests got a 429.

## Test

`tests/gateway/test_large_jobs.py`.

## Cost

With the largest grammar, a tenant may have about 1,000 choices open at a core for each ring, and not 2,048. Each choice still sends its own copy.
