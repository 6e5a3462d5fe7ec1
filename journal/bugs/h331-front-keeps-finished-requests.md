# H331: A front's memory grew with the requests that it had served

State: mended

## How it showed

An independent test of the core saw 0.28 MB a minute, for 29 minutes. At 80 short requests a second, it was 3 MB a minute.

## Cause

A streamed request ended as a cycle, from its receipt through its writer and its buffer. One that had lived through two collections then waited for a full one, which a front puts off for millions of objects, however long their prompts.

## Fix

That cycle is broken, as is one of a closed connection. For any others, a front makes a full collection every five minutes.

One gateway on one core served four dialects, streamed and whole, with a hang-up in 20 requests. The figures are resident MB.

| requests | 4,500 | 38,000 | 81,000 | 120,000 | 154,000, after 40 minutes |
|---|---|---|---|---|---|
| front, before | 134.6 | 156.6 | | | |
| front | 130.7 | 132.8 | 134.2 | 134.2 | 134.8 |
| core | 257.4 | 266.1 | 269.5 | 271.2 | 272.0 |
| agent | 196.2 | 198.0 | 208.0 | 230.7 | 230.9 |

The agent rose by about 10 MB at each of its three passes over the ledger, ten minutes apart. The ledger keeps the lines of 200,000 finished choices, which this run did not reach. See [H735](h735-agent-holds-every-hang-up.md).

## Test

`tests/gateway/test_garbage.py`.

## Cost

That collection pauses a front for 0.1 to 0.3 s if it has a thousand requests open.
