# W75: A stream whose prompt was cut to a small cache was resumed from another prompt

State: mended. The record of sizes has since given way to [a refusal of every such `resume`](../resume-by-tokens-alone.md).

## How it showed

Found in review, before a release. A stream began under `truncate_prompt_tokens: -1` while a small spare stood in. Once the cache had grown, a `resume` with only its token ids
went on from the whole prompt. And where the cache had never changed, such a `resume` was refused.

## Cause

Only the reply's fingerprint said how the prompt had been cut ([H27](h27-cache-sets-the-context.md)), and a client need not send it.

## Fix

Before a gateway first cuts a prompt to a cache, it has that size put in the roster, on most of the gateways' disks. A `resume` without a fingerprint is cut to the model's context,
as in 0.4, and gets a 400 if any recorded size would have cut it shorter. A bare gateway has no roster, and so never cuts to its cache.
At first each gateway confirmed a size for itself, so the survivor of two refused `-1`. Now the roster also says which sizes are confirmed.

| not chosen | because |
|---|---|
| Refusing every such `resume` | Nearly all are in no doubt, and 0.4 served those that needed no cut. |
| Serving it if the cluster has had only one size (the first fix) | The model's own context was known only from a poll, since recording it would make every `-1` need a majority. A gateway that missed a growth to it joined two streams, and so did a restarted bare one. |
| One size for the cluster's life | After a move to less memory, `-1` would never fit again. |
| The smallest cache in each plan, or as the agent polls it | etcd forgets its plans with a new setting, and a poll may miss a size. Both count sizes under which nothing was cut. |
| Checking the resumed tokens against the model | A few tokens often agree under both prompts. |

## Test

`tests/gateway/test_truncation.py`, and the last two of `tests/agent/test_shrunken_cache.py`.

## Cost

Under a small cache, the cluster's first `-1` at each size gets a 503 while half of the gateways are down. The roster never forgets a size.

A stream that was cut to a cache needs its fingerprint to be resumed, even if the cache never changed. 0.4 refused to begin such a stream at all.
On another cluster, a `resume` without a fingerprint is checked for nothing, not even its model.
