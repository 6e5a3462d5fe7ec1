# T2211: Where no drafts run, a resume by tokens alone takes as long as its tokens did

State: open

## How it showed

A city was cut off under 35,000 streams on hollow rings, whose clients resumed by their tokens alone. Gaps reached **60 s, where the aim is 15, and 120 streams were cut.**
That is the workload of `python -m tools scale`, and its result. [The later runs](../fifty-thousand-streams.md#a-lost-city-and-resumes-by-tokens-alone), with gaps of 31 s, had `--fingerprints`, which is an easier one.

## Cause

Such a resume is first generated again, [to show that this model wrote it](w390-tokens-alone-on-a-new-cluster.md), with its tokens as drafts.
In the simulator 300 tokens take 1.1 s that way, and 52 s with speculation off. Hollow rings run no drafts, and a full ring has no room for them.

## Fix

Not made. The tokens could be checked as a prompt is scored, with one sample for each row. Meanwhile, send the `system_fingerprint`, as `relay.client` does.

## Test

`tests/known_issues/test_lost_machines.py`.
