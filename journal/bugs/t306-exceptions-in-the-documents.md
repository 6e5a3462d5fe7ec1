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
| A short conversation may be computed again (P112) | [T563](t563-short-conversations-leave-their-pages.md), mended for chats |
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

## What is left, with no attempt made

- One tenant's stored pages can evict another's (P61). [A share for each](../limits.md#one-tenants-stored-pages-evict-anothers) would need files that show whose they are.
- Texts that take under 150 ms are not stored, since reading one costs a trip. Those that ended five minutes before a move stay on the old disk, since a copy would outlive their expiry (P61, P65).
- A drained gateway counts as its cell's until it stops (P118). A drain of the cell's last one is refused, so that fails no request.
- The gain of speculation was 2.73, for 2.75 (P102). It needs 32 quiet cores to measure.
- A gateway that is catching up says why only on its terminal (P32).
- A resumed reply, but for a streamed chat, repeats the tool call in which it was cut (P26).
- A lone front takes the keys of whichever gateway it uses, if their `--api-keys` differ (P80).
- An upgrade with no failed request needs spares and a load balancer, and a replaced model's streams get an hour (P89, P90).
- The Compose file and the systemd unit have never been run (P95).

## Test

`test_a_tenants_stored_text_outlasts_anothers_flood_of_long_texts` is expected to fail. The rest of that list has none.
