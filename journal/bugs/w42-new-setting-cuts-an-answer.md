# W42: After a new setting, a resumed answer was cut short and called finished

State: mended

## How it showed

Found by a tester of the core. One of two machines was lost under a completion of 2,000 tokens, and the operator ran `relay serve --stages 1` on the
same folder. The client resumed, and got 608 tokens and `length`. Any new setting after a failover to a small spare did the same, as did a lost etcd.

## Cause

Only etcd's plans remembered the largest cache ([W2](w2-failover-cuts-answer.md)), and a new setting starts etcd afresh.

## Fix

Each gateway's agent puts the longest context that it has shown in the roster, and tells its gateway the longest that any has.

## Test

`tests/agent/test_shrunken_cache.py`.

## Cost

The roster has a new field, `longest_context`. It never falls, even with another model, so a resumed stream that fills a smaller cache gets the error
though it began later. Another cluster has another roster: a stream that is resumed there ends with `length` at that one's `max_model_len`.
So it does after etcd is lost under `relay up` or bare nodes, which have no roster.
