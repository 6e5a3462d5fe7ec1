# T565: A straggler that limits the context is kept if every spare is smaller

State: open

## How it showed

[H6](h6-stage-given-to-a-worse-machine.md) left it. P45 says that a straggler is replaced unless no spare is faster.

## Cause

Another promise says that a stage which works moves only to a successor that holds as long a context. Here both cannot hold.

## Fix

None. A straggler costs time, while a smaller KV cache ends long streams with `cache_too_small` and refuses prompts that were served before. So Relay keeps the straggler.
An operator who prefers the speed can `relay drain` it.

In the test, the straggler holds 200 pages and each spare 100, of the same layers. A ring's cache is its smallest stage's, so giving a spare any of the four equal stages halves it. P329 forbids that, and P45 demands it.
Splitting the layers afresh, or over one more machine, could keep both. But Relay never changes a working ring's split, and we did not build that.

## Test

`test_a_straggler_that_limits_the_context_is_replaced_by_a_smaller_spare` is expected to fail. With a spare as large, it passes.
