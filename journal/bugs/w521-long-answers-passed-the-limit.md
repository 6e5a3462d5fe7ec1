# W521: Long answers passed a limit on tokens by up to twice

State: partly mended

## How it showed

From a review of the journal. In virtual time, a tenant with 60,000 tokens a minute asked for answers of 4,000. At 10, 20 and 50 tokens a second each, its worst minute had 1.53, 1.58 and 2.0 times the limit (P116).

## Cause

A stream's first 512 tokens were paid at its start. Until it had passed them it seemed to cost nothing, so more streams began than the limit could feed.

## Fix

The next 512 tokens of an open stream always count. So it is charged at its real speed from its first token.

A tenant also has no tokens left while its last minute has had 1.05 times its limit. Before that, savings and one prompt of an eighth of the limit could pass 1.3. Now it takes over a quarter.

What is left cannot be mended by refusing requests, without breaking another promise:

- A tenant with any tokens left may start a request of any size (P215), and no limit cuts it (P114). So an idle tenant's one prompt of twice its limit must be read. Smaller ones pass 1.3 if they come when it is just under its limit.
- At most 512 tokens of a choice count at its start (P216), since it may end at once. So ten seconds' savings start a set of long answers, which pass 1.3 if each then gets over 66 tokens a second.

Holding tokens back from open streams would mend the second, but not the first. It was not tried: a limit would then slow requests that it has admitted, and today it only refuses new ones.
In both cases the tenant waits off all of the debt, so it gains nothing over a longer time.

## Test

`test_long_answers_that_start_together_keep_to_the_limit` and `test_prompts_of_up_to_a_quarter_of_the_limit_keep_to_it` in `tests/gateway/test_tenant_limits.py`. The rest is expected to fail in `tests/known_issues/test_usage.py`.

## Cost

A tenant with long answers reaches its full number of streams more slowly. One that spends its savings and then its full rate is refused for the last seconds of that minute.
