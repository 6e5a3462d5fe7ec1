# T17: With several rings, a gateway's restart makes long conversations cold

State: open

## How it showed

Found by a tester of the core. Four conversations with one system prompt were spread over two rings. After a restart of the gateway, or of every machine,
two found 288 of 3,000 tokens cached, though the other ring had their pages (P61). With R rings, about 1 - 1/R of such conversations are computed once more.
It costs only time.

## Cause

Only the gateway's memory says which ring has a conversation. Without that, the ring is chosen by a hash of the tenant and the first page, which
these conversations share. See [routing](../routing.md).

## Fix

None was tried. Two ways were weighed, and neither is small:

- The gateway could keep its table on disk. That is a record of prompts, which would need the stored pages' rules of expiry and deletion, and it would not help another gateway.
- It could ask each ring how much of a long prompt it has. That needs a new message, and a wait before admission that a silent ring must not prolong.

## Test

`test_conversations_on_two_rings_are_warm_after_the_gateway_restarts`, in `tests/known_issues/test_homes.py`, is expected to fail.

## Cost

None.
