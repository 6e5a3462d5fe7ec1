# T306: The documents gained exceptions to their promises

State: partly mended

## How it showed

An independent review listed 49 places where the documents had come to promise less, often after a failing run. The earlier promise stands, so each is a bug.

## Those on time

| exception | now |
|---|---|
| A stage lost in a flood can cost 3.6 s, and with no partner "about" its bound (P74, P75) | [T302](t302-stage-lost-in-a-flood-is-late.md), mended |
| The metric has shown half the work (P74) | [T561](t561-metric-showed-half-the-work.md), mended |
| A weight under 1 counts as 1 (P114) | [T562](t562-weights-under-one.md), mended |
| A stage goes home only after 160 s (P47) | [T46](t46-home-after-a-false-alarm.md), mended |
| New requests are served after SIGTERM (P35) | [T304](t304-requests-served-after-sigterm.md) |
| A short conversation may be computed again (P112) | [T563](t563-short-conversations-leave-their-pages.md), mended |
| A repair is later after a false alarm (P41) | [T564](t564-slower-repair-after-a-false-alarm.md), mended for a kill |
| A straggler is kept if every spare is smaller (P45) | [T565](t565-straggler-with-only-smaller-spares.md): two promises conflict |
| The other of two cells keeps 0.54 (P105) | [T305](t305-the-other-of-two-cells.md): likewise |
| A flood of new names delays every tenant (P76) | [T567](t567-a-flood-of-new-names.md): no fix without keys |
| A flood's first 50 s give 0.65 (P68) | [T300](t300-a-ring-fills-slowly.md): attempts failed |
| Twins can cost 1.3 s (P50) | [T3](t3-hedges-in-waves.md): likewise |
| A planned move was measured at 1.60 s (P93) | [T569](t569-times-on-too-few-cores.md) |
| Speculation under its floor, and easy streams on a busy ring (P5) | [F300](f300-under-the-floor.md), [F301](f301-easy-streams-on-a-busy-ring.md) |
| Streams with grammars pause on a small worker (P29) | [H31](h31-schemas-overfill-a-helper.md) |
| Long answers pass a limit (P116) | [W521](w521-long-answers-passed-the-limit.md) |

Those on keys, usage, answers and changes of model have their own files, in [the index](README.md). [Limits that have no fix](../limits.md) has the flipped bit, the old disk and the authority's key.

## A drained gateway counted as one of its cell's (P118, P307)

That is mended. Among several cells, the gateway that shares them out looks in etcd every 30 s. One that was draining at two looks keeps its cells, for its open streams, but no longer counts.
`test_a_cell_gets_another_gateway_for_one_that_is_drained_which_keeps_its_streams` has the decision. It costs one read of each cell in that time, and has not been run on real processes.

## A resumed Message or Response repeated the call in which it was cut (P26)

That is mended. Both send a call only once it is whole ([W932](w932-cut-call-is-repaired-and-run.md)), so a broken stream has had none of it.
`test_a_resumed_stream_repeats_no_part_of_a_call_and_loses_none` breaks a Response at every token. It replaces an expected failure on Messages, which took for a repeat what the client had never been sent.

## What is left

Each of these was reasoned through, and no fix was built.

| exception | why it stays | expected failure |
|---|---|---|
| One tenant's stored pages evict another's (P61) | P65 bounds the disk, so once texts exceed it, somebody's next turn misses. [A share for each](../limits.md#one-tenants-stored-pages-evict-anothers) is possible, but needs files that show whose they are. It would also cut the longest context first, which is the one that P61 is for. | yes |
| Texts that take under 150 ms are not stored (P61) | Loading one costs a trip, which is longer than computing it. P61 speaks of long contexts. | yes |
| A text that ended five minutes before a new spare came stays on the old disk (P61) | A copy begins a new term, and would outlive P65's 24 hours. Sending each page's age would mend that, with a new message. But a move would then copy up to 20 GB within its 60 s. | yes |
| A turn of a few tokens computes over 1.2 times those (P112) | The last turn's unfinished page has no key, so up to 15 rows are computed again. | yes |
| A gateway with keys gives no 503 while it catches up (P32) | P294 says that its port stays closed. Both cannot hold, and we keep the one on security. | yes |
| A replaced model's streams get an hour (P90) | P267 promises the machines back after that hour. For a longer stream both cannot hold. | yes |
| A lone front takes the keys of whichever gateway it uses (P80) | P80 says that a file holds on its own gateway. Where files differ, it asks for no one answer. | none: it is no miss |
| An upgrade with no failed request needs a load balancer (P89) | A client that knows one address cannot be answered while that process is down. The documents also asked for a spare or twin for each stage, which is more than it takes: two rings with neither lose no request in virtual time. | yes |
| Only a running worker deletes old pages (P65) | Nothing can delete a file on a machine that is off. | yes |
| The gain of speculation was 2.73, for 2.75 (P102) | Generated `steady` makes 2.83 in virtual time (15.20 over 5.38, in eight minutes of one core). The rest is Python's own work, so only 32 quiet cores can show it. | none: it passes in virtual time |
| The Compose file and the systemd unit have never been run (P95) | That is a gap in testing, as we have no Docker engine. | none: no miss is known |

## Test

The first four are in `tests/known_issues/test_time.py`, the next two in `tests/known_issues/test_exceptions.py`, and those of P89 and P65 in `tests/known_issues/test_stopped_machines.py`.
`test_a_rolling_restart_of_two_rings_with_no_spare_or_twin_fails_no_request` passes.
