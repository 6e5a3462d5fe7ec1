# The audit at `9e3fc46`

**Four promises are broken, 76 were kept, and 28 were not checked.** The judge found three, of time and overload. The fourth, P28, was given up on
purpose, and was found by reading the record. No token, text, log-probability or tool call was wrong, missing or repeated. No stream ended
silently, no key was lost or came back, and no node logged a traceback. Later commits are not covered, and some of them change admission and recovery.

## Runs

All 27 scenarios of [the audit](../../tools/audit/README.md) ran to their ends, once each, with seed 71 and eight cores: 17,998 requests,
1,351,953 tokens, 159 faults, and 294 errors, each with its prefix. The floods had 8,803 of those requests refused. None was repeated.
Before that, `large-request` had one trial with seed 7, on `7624c7a` with the smaller cache below, and broke nothing.

**The machine was not quiet.** It was a virtual one whose other cores were busy, and its host took 1 to 15% of these cores' time, by the scenario.
So a narrow miss is uncertain, but it stands until a quiet run says otherwise. The shares below are means over the time of each miss.

## Broken

| promise | scenario | saw | bound | at `c3ef762` | cores busy, stolen | likely cause |
|---|---|---|---|---|---|---|
| P28 | `no-spare` | Three unstreamed requests got no byte for 28.6 to 33.3 s | a 200 at 27.5 s | the same | 25%, 7% | The early 200 made failures look like success, and is gone ([W3](../bugs/w3-late-failure.md)). |
| P50 | `twins-300` | 1.65 s (cut), 1.14 (pause), 1.10 (kill) | 1.0 | 1.23, 1.06, 3.18 | 66 to 70%, 12 to 15% | [T3](../bugs/t3-hedges-in-waves.md). Each time 81 to 113 streams passed the bound. All but four were within 1.14 s, which may be the host's. |
| P68 | `flood` | 4.06 completions a second at twice the capacity | 5.1 | 3.47 | 41%, 13% | [T4](../bugs/t4-stage-lost-in-a-flood.md). Few end in the first 40 s, while the ring fills. At four times it was 5.61. |
| P69 | `flood-kill`, `flood-twins` | 10 of 329 and 33 of 643 accepted requests ended with `full`, before any fault | 1% | no such error | 41%, 2%; 66%, 13% | All were sent 32 to 38 s into the flood. By reading, the guess of the wait stops allowing for the streams' share after 30 s (`placement/admission.py`). |
| P69 | `flood-cold` | 31 of 229 | 1% | no such error | 40%, 11% | All were sent in the flood's first 6 s, perhaps before the limit for recovery bound. |

**P69's verdict rests on the change to the judge below.** The bound itself is now enforced ([T1](../bugs/t1-queue-bound.md)): before a fault, every accepted request had a token or
its error within 13.4 s. What is missed is that a request which would pass the bound gets a 429 at once.

P43, P52 and P73 to P75 were broken at [`c3ef762`](c3ef762.md), and were kept here: 14.4 s for a bound of 22, 0.52 for 1.0, 10.1 for 20, 9.7 for 12, and 17.1 for 27.
But this seed's second fault at 300 streams hit the next stage, and not the replacement, as that miss had. `twins` kept P50, with at most 0.72 s.

## What changed in the audit

- **The error `full` after a 200.** The judge had come to allow it, if no token had come and the whole bound had passed. That was too lax. It saw tokens only in streams that
  show their ids. It did not ask whether the request was behind others. Only a p99 bounded how late the error came. And it took the error's time for a first token's, so any
  share of the accepted could fail. Now the error's prefix must be empty, and others must have been served meanwhile. Until a fault, every accepted request must have a token or the
  error within P69's 15 s, and at most 1% may get the error, which is all that a p99 leaves room for.
- **`invalid_output`** is never excused, and no request got it. **The empty chunks** that open a chat's choices are not timed as tokens. Neither needed a change.
- **The caches of `preempt` and `large-request`** had grown from 12,032 tokens to 18,000, since a small ring no longer keeps memory for a drafter. So the first preempted nothing, and the
  second's long answer ended before the power cut. They have about 12,000 again. `preempt` counted 18 preemptions before its faults, and the long answer met its power cut.

The judge caught all 31 lies planted in this run's records, two of which are new.

## Not checked

- P12, P20 to P24, P38, P45, P57, P59, P60, P64 to P66, P86, P87, P89, P90, P95, P99, and P101 to P108.
- One fault of `gateways` was not timed. Its three gateways are killed in turn, each with a stage, and by the third every timed stream had moved to that gateway.
  Their tokens were checked. The first two kills were timed on only a few streams.
- Many of the kept only in part, as [the list](../../tools/audit/PROMISES.md) says. P5 was tried only with the toy on `lan` and `harbourline`, and P74 only with short answers, so their known misses stand.
- P96 and P97 only with grammars, and without measuring memory or a tenant's share.
- A power cut here loses no unsynced write, and both sources of the true tokens are Relay's own code.
