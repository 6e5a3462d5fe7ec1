# T1682: On a ring of one stage, a chat beside long prompts waits 3 ms longer for each token than its bound

State: mended.

## How it showed

In the simulator, a chat's tokens come 0.1234 s apart beside three long prompts. The bound is its own 0.0204 s, and 0.1 s for one layer of a chunk.

## Cause

A chunk's rows alone were sized to take 0.1 s a layer, and the layer's fixed cost came on top.

## Fix

The chunk leaves room for that cost.

## Test

`test_prompts_that_come_together_finish_in_turn_and_a_chat_overtakes_them` has a case with one stage.
