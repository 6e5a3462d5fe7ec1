# S3042: With a long roster, a restored gateway took a revoked key beside a worker that knew

State: mended. Found by an independent test of the operator's tools.

## How it showed

A gateway and a spare, after many changes of model. Restored from a backup, the gateway opened its API and served a revoked key for 2 to 22 s, until the spare called.

## Cause

A witness paused in proportion to the roster's bytes, which it took for the number of workers. But a roster also keeps all of its history. The gateway took a worker
that had been silent for 5.5 s for one that was off.

## Fix

Both guesses are replaced by being told. A gateway states the number of workers, which sets the pause, of 30 s at most. And every worker that is up polls within 3 s,
so a gateway that is catching up waits for the word of each that has polled it, for up to 40 s.

A cap on the pause, under the 5.5 s, would have been shorter. But after a restart, 700 workers would then each have the gateway decrypt and merge a whole roster within 3 s.

## Cost

When all of a large cluster's gateways restart together, they open only once every running worker has had its turn: by arithmetic, up to 21 s for 700 workers, where it was 5.5.
Under 180 workers nothing changes.

## Test

`tests/agent/test_roster.py`: `test_it_waits_longer_for_the_word_of_a_worker_that_polls_but_not_for_ever`, and the one after it.
