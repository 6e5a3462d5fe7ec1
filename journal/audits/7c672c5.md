# The audit at `7c672c5`

**Three promises are broken, 77 were kept, and 28 were not checked.** The judge found two, of time and overload. The third, P28, was given up on
purpose, and was found by reading the record. All three were known. No token, text, log-probability or tool call was wrong, missing or repeated. No stream ended
silently, no key was lost or came back, and no node logged a traceback. Later commits are not covered, and some of them change admission, planning, stored pages and grammars.

## Runs

All 27 scenarios of [the audit](../../tools/audit/README.md) ran to their ends, once each, with seed 81 and eight cores: 17,995 requests,
1,379,917 tokens, 156 faults, and 221 errors, each with its prefix. The floods had 8,694 of those requests refused. None was repeated.
The scenarios, the bounds and the judge were those of [the last audit](9e3fc46.md).

**The machine was not quiet.** Up to three scenarios ran at once, each on its own cores, and other work ran beside them. What the host took was not measured.
So a narrow miss is uncertain, but it stands until a quiet run says otherwise.

## Broken

| promise | scenario | saw | bound | at `9e3fc46` | cores busy, peak | likely cause |
|---|---|---|---|---|---|---|
| P28 | `no-spare` | Three unstreamed requests got no byte for 29.5 to 31.2 s | a 200 at 27.5 s | 28.6 to 33.3 | | The early 200 made failures look like success, and is gone ([W3](../bugs/w3-late-failure.md)). |
| P50 | `twins-300` | 1.49 s (pause), 1.04 (kill) | 1.0 | 1.14, 1.10 | 82%, 79% | [T3](../bugs/t3-hedges-in-waves.md). Two and three gaps passed the bound, where 81 to 113 streams had. The cut cost 0.95 s, and `twins` at most 0.64. |
| P68 | `flood` | 4.10 completions a second at twice the capacity | 5.1 | 4.06 | 62% | [T4](../bugs/t4-stage-lost-in-a-flood.md). At four times it was 5.57. |

## Kept, with a caveat

- **P69 was broken at `9e3fc46`, and was kept here.** Until a fault, every request that a flood accepted had a token, within 11.2 s. The judge counts no further.
  **Once a stage was lost, some ended with `full` after their 200:** 34 of all 511 accepted in `flood-kill`, 9 of 401 in `flood-cold`, and 6 of 1,284 in `flood-twins`.
  All were sent between 9.1 s before the fault and 0.9 s after it, and had their error within 14.8 s, which P75 allows.
  No flood here has long answers or several gateways, so [T10](../bugs/t10-accepted-and-then-full.md) stands.
- **P42 has little slack at 300 streams:** 10.4 s for a kill and 11.2 for a pause, for a bound of 12.
- P43 took 14.2 s at 300 streams, for a bound of 22. But the second fault again hit the next stage, and not the replacement, as the miss at [`c3ef762`](c3ef762.md) had.

## The judge's own test

**It failed, with 30 of 31 lies caught as expected.** "Wrong text in Responses" was planted in a tool call's arguments, since this seed's first such stream was a call.
The judge did see it, and called P2, P6 and P14 broken, but the test expects P1. Planted in the text of a reply of `stages`, it broke P1.
So the fault is in where the test plants that lie. The test has since been mended, to plant one lie in a text and another in a call.

## Not checked

- P12, P20 to P24, P38, P45, P57, P59, P60, P64 to P66, P86, P87, P89, P90, P95, P99, and P101 to P108.
- Many of the kept only in part, as [the list](../../tools/audit/PROMISES.md) says. P5 was tried only with the toy on `lan` and `harbourline`, and P74 only with short answers, so their known misses stand.
- P96 and P97 only with grammars, and without measuring memory or a tenant's share.
- A power cut here loses no unsynced write, and both sources of the true tokens are Relay's own code.
