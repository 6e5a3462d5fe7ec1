# H10: Rings that were not mended, or were wrongly counted as sound

State: partly mended. A dead stage is replaced while the gateway's links flap, and a late city gets its stage. Four cases are open.

## How it showed

1. With the gateway's path dropping for 0.6 s in every 1.8, a dead stage kept its place for ever beside a spare.
2. A ring that formed before a city of `--sites` had joined never took that city in.
3. Open: a slow path between two workers, or a slow last stage, is never mended.
4. Open: a ring that is down for good still sets the advertised context.
5. Open: a gateway that starts beside a dead ring calls it healthy for 3 s.

## Cause

1. Each drop counted as an outage for 1.5 s more, and an outage excused everyone.
2. A stage's home was wherever its first worker had been, so none was ever away.

## Fix

1. An outage no longer excuses a ring with a worker that has been unheard for 10 s in all while most others were heard. Counting its whole silence
   would blame whoever is slowest to reconnect after a long outage.
2. A ring that forms while a named city has no worker takes its homes from the names, and its stages go home as they always do.

## Test

`tests/simulator/test_repairs.py`, and the last test of `tests/control/test_unequal_machines.py`. The open cases are expected to fail in
`tests/known_issues/test_repairs.py`.

## Cost

Taking in a late city may move several stages, each when the ring is idle.

## Attempts to break it

Three of 60 new seeds of the liveness mode never got a ring, beside enough sound machines. Both causes are mended, and the seeds are in `tests/simulator/test_seeds.py`.

- **508 and 513.** A worker that reached etcd but heard no other node accused its sound neighbour for ever, so that neighbour could mend no ring.
  An accuser that the gateway has not heard for 10 s is now blamed itself, if the gateway does hear the suspect.
- **523.** Most workers were deaf for good, so the outage never ended, and it excused a stage that was long dead. It no longer excuses one that has no lease
  and is long unheard, while some other worker is heard.

After that, a ring formed within 35 s in each of 300 more such runs.
