# L1052: `relay remove` of a running front lost its last usage

State: mended

## How it showed

An independent test of the operator's tools removed a front under load. The command exited 0, and in 3 of 9 removals the bill was short: 4 requests and 2,594 tokens, where clients were told 8 and 5,225 (P113, P205).

## Cause

[L302](l302-a-removal-lost-usage.md) was mended only for gateways. A front heard of its removal as the cores did, so its last reports raced with the cut of its links.

## Fix

The removal first has the front stop as Ctrl-C does, which saves its usage. No gateway can call such a machine. So each puts the request in that machine's news, and its agent says in its next calls whether it has stopped.

The removal goes on once it has said so, or if no core had a link from it and no gateway has heard from its agent for 5 s. Otherwise it is refused after 20 s, and names `--force`, which skips all this.

The first fix went on after those 20 s in any case, and took 5 s of silence for a stop. So a front that hung still lost its last usage, and the command exited 0.

## Test

`test_a_front_that_is_removed_while_it_serves_first_gives_up_its_usage` and `test_a_front_that_hangs_is_removed_only_once_it_has_stopped` in `tests/agent/test_keeping_usage.py`.

## Cost

Such a removal takes a second or two longer, and 20 s at worst. If it then fails, the front serves again within 25 s.
A core drops a silent link after 10 s. For a machine that has been wholly frozen or cut off for longer, see [L1460](l1460-long-hung-front-was-removed.md).
