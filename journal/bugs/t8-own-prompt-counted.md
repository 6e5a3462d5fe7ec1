# T8: An idle cluster refused `n` > 1 for ever if the prompt was slow to read

State: mended. What a request shares with one ahead of it is left out of both the guess and the count.

## How it showed

Found by a tester of the core. Under `--max-queue-s 5`, a prompt that took 10 s was served with `n` = 1, and always got a 429 with `n` = 2.

## Cause

The second choice's wait was taken to be all of the first's prompt. Sharing was noted only after the guess, and only for prompts of over 2,048 tokens.

## Fix

Sharing is noted first, by pages, for any prompt that takes a stage over 0.25 s (`note_sharing`). The guess leaves it out of what is on a ring and of what is
queued. It also counts others' copies of a prompt only once. The count stops in every lane while the shared start is being read.

## Test

`test_choices_of_one_prompt_are_all_served_however_long_that_takes_to_read`, in `tests/simulator/test_queue_bound.py`.

## Cost

Slow prompts of up to 2,048 tokens are now compared with their tenant's newest 64 too. Each choice still reads its own last page, and that counts against the next.
