# T17: With several rings, a gateway's restart makes long conversations cold

State: mended

## How it showed

Found by a tester of the core. Four conversations with one system prompt were spread over two rings. After a restart of the gateway, or of every machine,
two found 288 of 3,000 tokens cached, though the other ring had their pages (P61). With R rings, about 1 - 1/R of such conversations are computed once more.
It costs only time.

## Cause

Only the gateway's memory said which ring had a conversation. Without that, the ring was chosen by a hash of the tenant and the first page, which
these conversations share. See [routing](../routing.md).

## Fix

If 512 or more of a prompt's tokens are new to a gateway, it sends the pages' keys to every first stage, and each says how many it has in memory or on
disk (`placement/inquiry.py`). The ring with the most becomes the prompt's home. Load still comes first. This also serves a conversation or a resumed stream
that comes to another gateway. It happens before admission, which is unchanged. A single ring, or a single pair of twins, is never asked.

Keeping the gateway's table on disk was rejected. That is a record of prompts, which would need rules of expiry and deletion, and it would not help another gateway.

## Test

`tests/simulator/test_prefix_routing.py`. The table and the inquiry to all rings have since [been replaced](../routing.md).

## Cost

With several rings, such a request waits for the slowest first stage's answer: a round trip, and the rest of a step. So does its refusal. A silent ring is awaited
for as long as computing the new tokens would take, but at least 0.25 s and at most 1 s. Each first stage is sent about a byte for each token, and so sees the keys of pages that other rings serve.
`Lookup` and `Cached` are new messages.

The answers are only hints. A ring that answers late, or is still listing its disk, is passed over, and so is any history of less than 512 tokens.
A gateway asks about two million tokens at a time, and further requests go by the hash.
