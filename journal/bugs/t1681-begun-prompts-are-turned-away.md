# T1681: Under a flood from many tenants, prompts that have just begun are turned away, and their rows are wasted

State: mended.

## How it showed

In the simulator, four times a ring's capacity arrives, nearly each request from a tenant of its own. The ring completes 5.7 a second, where the test asks for 7.6. No answer is wrong or cut.
It began when workers came to register over their links, and does not depend on the seed.

## Cause

No tenant is refused early, so each prompt reaches the head of the ring's queue just as its wait reaches `--max-queue-s`. The first stage says that it has begun only at its next tick, up to 0.1 s later.
A gateway whose own tick comes first turns the request away. The likely difference is the phase between those two ticks, which on real machines is chance. That was read from the code, and not tried.

## Fix

The first stage says so as the step ends.

## Test

`test_four_times_the_capacity_costs_no_completions_and_starts_no_remedy` has a case with a million tenants.
