# W521: Long answers passed a limit on tokens by up to twice

State: mended

## How it showed

From a review of the journal. In virtual time, a tenant with 60,000 tokens a minute asked for answers of 4,000. At 10, 20 and 50 tokens a second each, its worst minute had 1.53, 1.58 and 2.0 times the limit (P116).

## Cause

A stream's first 512 tokens were paid at its start. Until it had passed them it seemed to cost nothing, so more streams began than the limit could feed.

## Fix

The next 512 tokens of an open stream always count. So it is charged at its real speed from its first token.

Ten seconds' savings still start a set of long answers (P216), which passed 1.3 if each got over 66 tokens a second. So open streams are now *paced*:

- With each ruling, a core learns how fast each of a tenant's streams may be sent its tokens. That falls to one a second as what was sent in the last minute nears 1.2 times the limit.
- The core holds the rest back. Only a front sees an answer end, so a ring would run on to `max_tokens`. A stream therefore leaves its ring while 512 tokens are held, and comes back as a lost one does.

Through three real gateways, two answers of 4,000 tokens made a minute of 2.00 times a limit of 4,000. Now it is 1.22, also if a core is killed meanwhile. Their tokens are exact, and no gap is over 1.0 s.
In virtual time, the worst of 108 mixes of speed, length and prompt is 1.27.

That left a request that cost over a quarter of the limit as it started, since a tenant with any tokens left could start one of any size (P215). Two prompts of 45,000 made a minute of 1.5 times 60,000.
Now [a request starts only if its starting cost fits](../starting-cost.md), and every stream is paced.

## Test

In `tests/gateway/test_tenant_limits.py`: `test_long_answers_that_start_together_keep_to_the_limit` and the three after it, and `test_prompts_of_any_size_keep_to_the_limit_even_if_they_claim_to_resume`. Also `tests/simulator/test_pacing.py`.

## Cost

A tenant with long answers reaches its full number of streams more slowly. One that spends its savings and then its full rate is refused for the last seconds of that minute.

Answers that would have passed the limit now take as long as it needs: 66 s for those above, where they took 3. A stream that has left its ring may have to be read again.
If an answer ends among its held tokens, up to 512 of those count against the limit, though they are not billed.
