# The audit at `c3ef762`

**Eight promises are broken, 72 were kept, and 28 were not checked.** The judge found seven, all of time. The eighth, P28, was given up on
purpose, and was found by reading the record. No token, text, log-probability or tool call was wrong, missing or repeated. No stream ended
silently, no key was lost or came back, and no node logged a traceback. Later commits are not covered.

## Runs

All 27 scenarios of [the audit](../../tools/audit/README.md) ran to their ends, once each, with seed 41 and eight cores: 20,426 requests,
1,745,017 tokens, 156 faults, and 174 errors, each with its prefix. None was repeated.

**The machine was not quiet.** It was a virtual one whose other cores were busy. Its host took 25 to 35% of these cores' time around `cities`, about
half during the floods, and 10 to 20% during `twins-300`. So a narrow miss is uncertain, but it stands until a quiet run says otherwise.

## Broken

| promise | scenario | saw | bound | at `bdec4ca` | likely cause |
|---|---|---|---|---|---|
| P28 | `no-spare` | Two unstreamed requests got no byte for 29.4 and 30.6 s | a 200 at 27.5 s | sent | The early 200 made failures look like success, and is gone ([W3](../bugs/w3-late-failure.md)). P3 matters more, but the list is frozen. Streams now keep their part of P28. |
| P43 | `stages-300` | 24.4 s, after a stage and then its replacement were killed | 22 | 18.6, 19.7 | Most streams were back in 11 s, and the last 49 came at four a second. By reading they are suspects, which go back in eight groups, one after another (`placement/isolation.py`). The cores were not full. |
| P50 | `twins` | 1.44 and 1.29 s, in 2 faults of 8 | 1.0 | 0.89 | One stream each time, on cores 90% busy. [T3](../bugs/t3-hedges-in-waves.md), or the host. |
| P50 | `twins-300` | 3.18 s (kill), 1.23 (cut), 1.06 (pause) | 1.0 | not run | T3, on cores 89 to 96% busy |
| P52 | `twins` | 1.31 s | 1.0 | 0.41 | One stream, 8 s after both twins were drained. Not known. |
| P68 | `flood` | 3.47 completions a second at twice the capacity, and 4.16 at four times | 5.1 | 3.98, 5.56 | [T4](../bugs/t4-stage-lost-in-a-flood.md). The second miss is new, and may be the host's. |
| P73 | `flood` | 23.3 s | 20 | 8.1 | New, and may be the host's: the ring was down to 1,400 of its 2,500 rows a second. |
| P74 | `flood-cold`, `flood-kill` | 57.0 and 14.4 s | 12 | 56.9, 12.1 | T4 |
| P75 | `flood-cold` | 66.9 s | 27 | 67.1 | T4 |

`flood-twins` kept P74 and P75 (11.5 and 24.1 s, from 28.7 and 41.5), but nothing was mended there, so that is not to be relied on.
The new `unequal`, `key-files`, `old-etcd`, `large-request` and `grammars` broke nothing.
On `bdec4ca`, with four cores, the last four each broke promises, so they can fail. `unequal` was not tried there. `key-files`, `unequal` and part of
`old-etcd` also had a trial with seed 7 on `faf71a6`, while they were being written. The judge caught all 29 lies planted in this run's records.

## Not checked

- P12, P20 to P24, P38, P45, P57, P59, P60, P64 to P66, P86, P87, P89, P90, P95, P99, and P101 to P108.
- Many of the kept only in part, as [the list](../../tools/audit/PROMISES.md) says. P5 was tried only with the toy on `lan` and `harbourline`, so its known misses stand.
- P96 and P97 only with grammars, and without measuring memory or a tenant's share. One of the four grammars was still running when the minute ended.
- A power cut here loses no unsynced write, and both sources of the true tokens are Relay's own code.
