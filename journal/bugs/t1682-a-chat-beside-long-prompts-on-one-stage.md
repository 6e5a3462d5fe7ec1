# T1682: On a ring of one stage, a chat beside long prompts waits 3 ms longer for each token than its bound

State: **open**.

## How it showed

In the simulator, a chat's tokens come 0.1234 s apart beside three long prompts. The bound is its own 0.0204 s, and 0.1 s for one layer of a chunk.

## Cause

Not known. The excess equals one layer's fixed cost in that profile, and a stage's costs are now [fitted in another way](../price-of-a-row.md).

## Test

The case of `test_prompts_that_come_together_finish_in_turn_and_a_chat_overtakes_them` with one stage is expected to fail. Its limits are unchanged.
