# T9: Some floods were never seen as overload, so a lost stage stalled their streams for 21 s

State: mended. A ring with over 300 streams counts as having a queue, and offers are counted in two more cases.

## How it showed

Found by a tester of the core. Under a flood of 20 tokens in and 1,000 out, a ring took 1,000 streams, and a lost stage stalled them for 21 s, for a bound of 12.
By reading, the tester also found that a flood of one prompt with many seeds stopped counting. In virtual time its ring held 112 streams, where the limit is about 30.

## Cause

An overload needed a queue, and short prompts never have one. Answers were taken to be as long as those that had ended, which after chats is short.
And a prompt that had been refused was taken, for two minutes, for the same client asking again.

## Fix

All in `placement/overload.py`. Too many offers are an overload if there is a queue, or a ring holds over 300 streams. On such a ring, an offered answer is taken to be at least
the tokens lately made for each answer that ended. A prompt is a retry only if no request with it has lately begun. The seed cannot tell, since a client that gives none gets a new one each time.

## Test

`test_a_flood_of_short_prompts_with_long_answers_is_an_overload_though_nothing_queues` and `test_a_flood_of_one_prompt_with_many_seeds_is_not_taken_for_one_client_that_asks_again`,
in `tests/simulator/test_slack.py`.

## Cost

[T4](t4-stage-lost-in-a-flood.md)'s cost now falls on these floods too. Many clients that retry one prompt keep the limit on until they have been served.
