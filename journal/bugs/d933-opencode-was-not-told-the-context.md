# D933: The set-up of opencode did not give it the model's context

State: mended.

## How it showed

Found by an independent test of the clients. Once its history passed 32,768 tokens, opencode got a 400 and recovered, but `opencode run` then exited 1.

## Cause

`docs/clients.md` left out the model's `limit`.

## Fix

The page has it.

## Test

None in CI, which lacks opencode. With that setting, the same independent test had no 400, and an exit of 0.

## Cost

None.
