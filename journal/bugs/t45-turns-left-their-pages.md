# T45: On starved cores, later turns left the ring that had their pages

State: mended

## How it showed

With four rings on three cores, 2 and 1 of 12 later turns went to a cold ring, for 6.1 and 3.4 rows a new token. P112 allows 1.2.

## Cause

The failed runs left no record of their choices, so which of these each met is not known. The first two were measured in a later real run, and the others reproduced in virtual time.

1. Each ring's prefill was priced by its own measure of what a long context costs. For the same 25,000 tokens, like rings said from 6 to 43 s, and one that had had no long text said 2 s. So 800 rows at home could seem dearer than all of them elsewhere.
2. During a long prefill, a ring's idle trip seemed six times as long, and so did every answer there.
3. A lookup that was unanswered after the prefill's estimated time, or 3 s, counted as a no. A ring that had just fallen silent, or been repaired, was not asked.
4. A ring that was only suspected of a straggler took no request, though its running streams stayed.

## Fix

The cost of context is the median of the rings that have measured it. A gateway believes a rise in the idle trip by only 1% a second.
If a later turn is found nowhere, silent rings are asked again for as long as the router thinks its prefill would cost, up to 10 s, and such a ring is then waited for. A suspected ring takes the turns whose pages it has.

## Test

`test_a_ring_that_has_had_no_long_text_is_not_taken_to_prefill_one_cheaply`, `test_a_ring_that_seems_slow_during_a_long_prefill_keeps_its_conversations`, `test_a_ring_that_answers_late_keeps_its_conversation`,
`test_a_turn_that_comes_during_a_repair_waits_for_its_ring` and `test_a_ring_that_is_only_suspected_of_a_straggler_keeps_its_conversation`.

## Cost

For 10 s after a ring is lost with no spare, a long prompt that no other ring has may wait in vain. A chat's first turn and a resumed stream do not.
