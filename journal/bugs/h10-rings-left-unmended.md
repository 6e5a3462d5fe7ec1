# H10: Rings that were not mended, or were wrongly counted as sound

State: mended. Dead stages, slow paths and slow last stages are replaced, a late city gets its stage, and a dead ring counts for neither health nor context.

## How it showed

1. With the gateway's path dropping for 0.6 s in every 1.8, a dead stage kept its place for ever beside a spare.
2. A ring that formed before a city of `--sites` had joined never took that city in.
3. A slow path between two workers was never mended, and streams had gaps of 30 s.
4. Nor was a slow last stage.
5. A ring that was down for good still set the advertised context.
6. A gateway that started beside a dead ring, or reconnected to one, called it healthy for 3 s.

## Cause

1. Each drop counted as an outage for 1.5 s more, and an outage excused everyone.
2. A stage's home was wherever its first worker had been, so none was ever away.
3. Only the gateway's own paths were timed.
4. The last stage also samples, so its time could not be compared with the others'.
5. The context came from the plans, whatever their rings' states.
6. A first stage's count of answered batches was taken for news, however old.

## Fix

1. An outage no longer excuses a ring with a worker that has been unheard for 10 s in all while most others were heard. Counting its whole silence
   would blame whoever is slowest to reconnect after a long outage.
2. A ring that forms while a named city has no worker takes its homes from the names, and its stages go home as they always do.
3. A stage pings its two neighbours. If one is slow to answer, it also pings that one's twin and the spares in its city, and reports the difference
   (`worker/path_meter.py`). That is what a replacement would save, so no past is needed, and a route that a whole city shares counts for nothing.
   The end that would save more is a straggler. On a link that carries over 0.5 Mbit/s, what may be the ring's own queue is left out.
   The first try trusted the ring's spare share to show a full link, but that was 0.99 with a queue of 6 s.
4. The last stage times its sampling and grammars apart, and is judged by the rest.
5. A ring stops counting once it has been neither open nor loading for 25 s, if another is open. Not sooner, since clients cut their conversations to fit.
6. The first count on each link is only a starting point.

## Test

`tests/simulator/test_repairs.py` and `test_slow_paths.py`, and the last tests of `tests/control/test_unequal_machines.py` and `tests/ring/test_last_stage.py`.
A test in `test_twins.py` required that a slow last stage keep its place. It now requires the opposite.

## Cost

Taking in a late city may move several stages, each when the ring is idle. A stage sends seven pings a second, and a stage's report has four more numbers.
A gateway that has just connected finds a ring healthy up to 0.1 s later. A slow path is not judged while its ring is full, or its link carries a long prompt.

## Attempts to break it

Three of 60 new seeds of the liveness mode never got a ring, beside enough sound machines. Both causes are mended, and the seeds are in `tests/simulator/test_seeds.py`.

- **508 and 513.** A worker that reached etcd but heard no other node accused its sound neighbour for ever, so that neighbour could mend no ring.
  An accuser that the gateway has not heard for 10 s is now blamed itself, if the gateway does hear the suspect.
- **523.** Most workers were deaf for good, so the outage never ended, and it excused a stage that was long dead. It no longer excuses one that has no lease
  and is long unheard, while some other worker is heard.

After that, a ring formed within 35 s in each of 300 more such runs.
