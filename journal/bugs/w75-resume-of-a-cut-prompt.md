# W75: A stream whose prompt was cut to a small cache was resumed from another prompt

State: mended.

## How it showed

Found in review, before a release. A stream began under `truncate_prompt_tokens: -1` while a small spare stood in. Once the cache had grown, a `resume` with only its token ids
went on from the whole prompt. And where the cache had never changed, such a `resume` was refused.

## Cause

Only the reply's fingerprint said how the prompt had been cut ([H27](h27-cache-sets-the-context.md)), and a client need not send it.

## Fix

Before a gateway first serves `-1` under a cache that is smaller than the model's context, it has that size put in the roster, on most of the gateways' disks.
A `resume` without a fingerprint asks for those sizes, and adds the model's own if a cache has ever held it. If they all give one prompt, it has that. Otherwise it gets a 400.
At first each gateway confirmed a size for itself, so the survivor of two refused `-1`. Now the roster also says which sizes are confirmed.

| not chosen | because |
|---|---|
| Refusing every such `resume` | Nearly all are in no doubt, and 0.4 served those that needed no cut. |
| One size for the cluster's life | After a move to less memory, `-1` would never fit again. |
| The smallest cache in each plan, or as the agent polls it | etcd forgets its plans with a new setting, and a poll may miss a size. Both count sizes under which nothing was cut. |
| Checking the resumed tokens against the model | A few tokens often agree under both prompts. |

## Test

`tests/gateway/test_truncation.py`, and the last two of `tests/agent/test_shrunken_cache.py`.

## Cost

Under a small cache, the cluster's first `-1` at each size gets a 503 while half of the gateways are down. The roster never forgets a size.

The model's own context is known from the agent's poll, four times a second, and from the gateway's plans. So a wrong join still needs a gateway that has missed a growth to that size by both ways,
or a stream from another cluster, or bare nodes, which have no roster.
