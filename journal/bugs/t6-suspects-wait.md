# T6: A second fault during recovery stalled some of 300 streams for over 22 s

State: mended. Suspects return in four groups, beside the other streams, and an earlier fault no longer sends them back one by one.
The longest gap in virtual time fell from 24 to 30 s to 15 to 19 s.

## How it showed

The audit of `c3ef762` killed a stage and then its replacement. Ten streams passed the bound, by up to 2.4 s.

## Cause

Streams that met both faults are suspects. They came back in eight groups, each of which had to make eight tokens, and only after all the others.

## Fix

Two failures are usually bad luck, so the first split is into four groups, and it begins at once. A group that fails again is split into sixteen, and
goes after all the others, so that it catches none of them half recovered (`placement/isolation.py`). The two splits find one request among 64, as
eight and eight did. Up to six suspects still go one by one from the start. What makes a request guilty has not changed.

## Again, after an earlier fault

The audit's `stages-300`, with seed 61, then saw 24.5 s. Its two faults came just after the recovery from another. So the last streams had made under
eight tokens, became suspects one fault early, and came back one at a time, 2 s apart. Three things have changed:

- Among more than 64 streams, one token excuses a first failure, once. With fewer, the trials fit in the bound, so a harmful request gets no such excuse.
- Suspects who are still waiting join those of the next failure. Six and then 55 had taken ten rounds, and now take four.
- After a third failure, the next suspect starts once the last has made two tokens. It still takes eight to be cleared, and the rule for guilt is the same.

That story now takes 15 to 16 s in virtual time, with 300 streams or with 60. A stream that meets three faults with no token between is promised nothing.

## Test

`tests/simulator/test_gaps.py` has the second fault at three times, and two faults just after a recovery. `tests/simulator/test_harmful_requests.py` holds isolation to the same counts of dead workers as before.

## Cost

A harmful request among 7 or 8 suspects kills one stage more before it is found. The innocent members of its first group are twice as many, and wait their turn after it.
So does one among more than 64 streams, if its drafts let it make a token between its first two failures, and one that makes two more after its third.
