# T9: Some floods were never seen as overload, so a lost stage stalled their streams for 21 s

State: mended. Nothing looks for floods any more, and P74 is restated: with no partner the stall follows the rows held. [The fair queue](../fair-queue.md) has the reasons. Test: `tests/simulator/test_flood_recovery.py`. The rest is the first fix.

## How it showed

Found by a tester of the core. Under a flood of 20 tokens in and 1,000 out, a ring took 1,000 streams, and a lost stage stalled them for 21 s, for a bound of 12.
By reading, the tester also found that a flood of one prompt with many seeds stopped counting. In virtual time its ring held 112 streams, where the limit is about 30.

## Cause

An overload needed a queue, and short prompts never have one. Answers were taken to be as long as those that had ended, which after chats is short.
And a prompt that had been refused was taken, for two minutes, for the same client asking again.

## Fix

All in `placement/overload.py`. Too many offers are an overload if there is a queue, or a ring holds over 300 streams. On such a ring, an offered answer is taken to be at least
the tokens lately made for each answer that ended. A prompt is a retry only if no request with it has lately begun. The seed cannot tell, since a client that gives none gets a new one each time.

## What is left

The tester's flood, on real processes, now leaves 336 streams for 1,000. The lost stage stalled 101 of them for over 12 s, and the longest for 16.3 s (one run).
The limit stops only starts, so the first 300 stay, with [the reserve](h28-flood-keeps-others-out.md) on top. Whether that explains all 16.3 s was not found out.

No rule of admission can mend this. Until the 301st comes, the flood looks just like the brief's 300 streams, which must all run at once. Stopping some afterwards would leave gaps of minutes (P70).
With no spare and no disk, their pages must then be computed again, however long that takes. With a spare, one remedy is untried: sending it cheap pages too, once a ring holds more than it can compute in 9 s.
That is so of `steady`, which would then pay more for copying its pages than for computing them.

A smaller story of the kind is expected to fail in `tests/known_issues/test_time.py`.

## Test

`test_a_flood_of_short_prompts_with_long_answers_is_an_overload_though_nothing_queues` and `test_a_flood_of_one_prompt_with_many_seeds_is_not_taken_for_one_client_that_asks_again`,
in `tests/simulator/test_recovery_limit.py`.

## Cost

[T4](t4-stage-lost-in-a-flood.md)'s cost now falls on these floods too. In that run, 229 of the first 1,000 requests were accepted and then ended with `full`, since no place came free.
Many clients that retry one prompt keep the limit on until they have been served.

## Attempts to break it

A tester stopped a stage's spare 8 s into a cold flood, and the stage at 20 s. Streams stalled for 17.9 s, where `7a6cb0d` gave 20.5. With three gateways, and the stage stopped at 12 s, it was 12.9 s against 14.8.
