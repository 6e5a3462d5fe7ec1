# T6: A second fault during recovery stalled some of 300 streams for over 22 s

State: mended. Suspects return in four groups, beside the other streams. The longest gap in virtual time fell from 24 to 30 s to 15 to 19 s.

## How it showed

The audit of `c3ef762` killed a stage and then its replacement. Ten streams passed the bound, by up to 2.4 s.

## Cause

Streams that met both faults are suspects. They came back in eight groups, each of which had to make eight tokens, and only after all the others.

## Fix

Two failures are usually bad luck, so the first split is into four groups, and it begins at once. A group that fails again is split into sixteen, and
goes after all the others, so that it catches none of them half recovered (`placement/isolation.py`). The two splits find one request among 64, as
eight and eight did. Up to six suspects still go one by one from the start. What makes a request guilty has not changed.

## Test

`tests/simulator/test_gaps.py` has the second fault at three times. `tests/simulator/test_harmful_requests.py` holds isolation to the same counts of dead workers as before.

## Cost

A harmful request among 7 or 8 suspects kills one stage more before it is found. The innocent members of its first group are twice as many, and wait their turn after it.
