# T20: Beside one tenant's flood of long answers, another gets only a few streams at once

State: mended. The limit and its reserve are gone. [The fair queue](../fair-queue.md) has the reasons. The test is now in `tests/simulator/test_fair_shares.py`. The rest is from when it was open.

## How it showed

Found by `python -m tools attack many-streams --seconds 10`, on three cores. The other tenant's slowest first token took 7 s, where P96 allows 2. All its replies were exact.
It shows in virtual time too. Beside 700 long answers, a tenant that asked twice a second had three streams at once, and its waits grew: 0.4 s, then 6.7, then 13 (P76).
In 0.3.0 the same nine requests waited under 1 s, and none of twenty over 5.

That run, at `fc6f496`, had three cores where the attacks ask for eight. Four more missed a time. The first was [T21](t21-tokens-wait-behind-refusals.md), which is mended.

| attack | longest gap, and first token, s | in 0.3.0, on the same cores | after T21's fix | the same, under a profiler |
|---|---|---|---|---|
| `submit-flood` | 5.2 and 2.5; then 5.3 and 2.6 | 1.4 and 1.1 | 0.7 and 1.9 | 0.6 and 1.6 |
| `fresh-prompts` | 1.1 and 2.4 | 0.7 and 1.3 | 0.95 and 1.5 | 1.4 and 2.4 |
| `many-tools` | 1.2 and 2.0 | 0.9 and 1.4 | 0.5 and 0.9 | 1.1 and 1.6 |
| `echoed-metadata` | 0.7 and 2.1 | it has no such attack | 0.4 and 1.6 | 0.3 and 1.3 |

No fault was found behind the other three, and T21's fix may have nothing to do with them. They are near their bounds on three cores, and two miss them once a profiler shares those.
Under `fresh-prompts` and `many-tools` the gateway is nearly idle, and the four stages do most of the work. Under `echoed-metadata` the attacker itself takes half a core.
None was run on eight cores, so a smaller loss since 0.3.0 is not ruled out.

## Cause

[T4](t4-stage-lost-in-a-flood.md)'s limit. The flood's streams begin before it applies, and hold all of it until they end. Other tenants have only [the reserve](h28-flood-keeps-others-out.md),
and one that asks often has at most a twenty-fourth of the limit. That is little on a ring whose pages are on no spare.

## Fix

None was tried. A larger reserve would make recovery take over 12 s (P74). To keep both, a ring would have to pause some of the flood's streams, and recover those last.

## Test

`tests/known_issues/test_tenants.py` is expected to fail. Its story passes on 0.3.0.

## Cost

None.
