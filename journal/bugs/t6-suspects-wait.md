# T6: A second fault during recovery stalled some of 300 streams for over 22 s

State: partly mended. Suspects return in four groups, beside the other streams. The longest gap in virtual time fell from 24 to 30 s to 15 to 19 s.
Streams that meet three faults still pass the bound.

## How it showed

The audit of `c3ef762` killed a stage and then its replacement. Ten streams passed the bound, by up to 2.4 s.

## Cause

Streams that met both faults are suspects. They came back in eight groups, each of which had to make eight tokens, and only after all the others.

## Fix

Two failures are usually bad luck, so the first split is into four groups, and it begins at once. A group that fails again is split into sixteen, and
goes after all the others, so that it catches none of them half recovered (`placement/isolation.py`). The two splits find one request among 64, as
eight and eight did. Up to six suspects still go one by one from the start. What makes a request guilty has not changed.

## What is left

The audit's `stages-300`, with seed 61 on cores 76% busy, saw 24.5 s. All but four streams were back in 18 s, and those came one at a time, 2 s apart.
The two faults came just after the recovery from an earlier one. So its last few streams had probably made under eight tokens, and met three failures.
Up to six such suspects go one by one, after all the others. The same story takes 22.3 s in virtual time, and is expected to fail in `tests/known_issues/test_time.py`.
No fix has been tried. Letting one token clear a single failure might do, if a harmful request is still found as soon.

## Test

`tests/simulator/test_gaps.py` has the second fault at three times. `tests/simulator/test_harmful_requests.py` holds isolation to the same counts of dead workers as before.

## Cost

A harmful request among 7 or 8 suspects kills one stage more before it is found. The innocent members of its first group are twice as many, and wait their turn after it.
