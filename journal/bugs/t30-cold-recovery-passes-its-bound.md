# T30: With no partner, a very full ring recovers a little more slowly than promised

State: mended

## How it showed

In virtual time, with the test that replaced [T9](t9-floods-that-were-not-seen.md)'s. A slow ring held 453 short streams, whose rows were 55 s of work, so P74 allows 77 s.
The last had a token again after 76 to 78 s, and the second token that the test asks for after 78 to 80. None ended, and no token was at stake.

## Cause

The first stage had each text's pages, so it sent only the rows after them. The new stage turned those away, and all were sent again. With texts of 40 rows, about a fifth of the rows sent were in vain.
Our first guess was that lost streams were let back too few at a time. A trace showed full steps throughout, and a wider window changed nothing.

## Fix

The gateway knows when a stage lacks the pages, and says so with the job. A text of up to eight pages is then sent whole at once. A longer one may prove to be on a disk, and wastes little.
Rounding down the tenth of each step that recovered streams take had gained about 4 s.

## Test

`test_a_stage_lost_in_a_flood_of_long_answers_is_recovered_in_time`, in `tests/simulator/test_flood_recovery.py`.

## Cost

If the pages were there after all, up to 128 rows a stream cross the links needlessly.
