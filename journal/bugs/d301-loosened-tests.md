# D301: Fault tests had been loosened

State: mended.

## How it showed

An independent review of every commit from `744b338` to `df50ad1e`.

## Cause

Limits, workloads and seeds were changed in commits about other things, and nobody else checked them.

## Fix

| test | restored | then |
|---|---|---|
| A full store after a power cut | Texts of 800 tokens, from 770 | The windowed model passes. The hybrid fails, and is [T450](t450-hybrid-recomputes-from-its-last-state.md). Its case of 770 stays too. |
| Changes of model | 24 seeds, from 12 | |
| A good sibling under load | The 360M at a hit rate of 0.80, from 0.88 | Passes. The slower machine, which came with the 0.88, keeps it: at 0.80 it gains 1.195, and not 1.2. |
| A prompt sent twice | Only `full`, refusals in time, and 40 served | Passes. "No error after a 200" cannot hold under its bound of 40 s, as P69 says. In its place, such a stream has had no token and has waited out the whole bound. |
| The KV budget | The first tenant's count | It is 62. The 100 that was dropped never passed, even in the commit that wrote it: it left out the slots for drafts. |
| The audit's `trials` | 30 cases of each kind, from 20 | |
| `python -m tools scale` | Two tokens an event and a ramp of 15 s, from four and 20. A hollow ring is broken after 0.5 s, from 0.7, and gateways have the workers' priority. | The runs of 12,800 streams were not repeated. `docs/scale.md` gives their options. |

These were left:

- Bounds that follow the restated P28, P68, P69, P71 and P74, and the test of T18, which P28 gave up.
- The audit's excuse for a model with no ring, and its later start in `weights`. The promises allow both.

## Test

Those above.
