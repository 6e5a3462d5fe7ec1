# H1701: A chat template for single turns ended `relay distill` in mid-run

State: mended

## How it showed

If a model's template refuses or leaves out earlier turns, self-chat raised the API's error as soon as a first answer had ended. `relay distill` does not catch that. 0.6 asked its template for one turn only.

## Cause

Each later turn was first worded when the model came to it.

## Fix

Each kind of turn is worded before the run. If the template refuses one, the command says so, and learns from plain text.

## Test

`tests/speculation/test_self_chat.py`.

## Cost

Such a model's drafter sees no chat.
