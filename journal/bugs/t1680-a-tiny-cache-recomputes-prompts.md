# T1680: A ring with a tiny cache computes its queue's prompts several times, and one seed's queue takes 360 s

State: **open**.

## How it showed

Seed 7586 of the simulator has a cache of 12 pages, and a trip of 0.26 s. It must finish its queue within 300 s of the heal.
Since workers register over their links, that seed draws other faults, and leaves 1,204 tokens to write where it left 954.

| | tokens | seconds, to the next 30 | prompt rows | preemptions |
|---|---|---|---|---|
| Before | 954 | 270 | 6,165 | 15 |
| Now | 1,204 | 360 | 8,821 | 31 |

So the ring is about as fast as it was. Every stream ends. The 76 prompts have under 3,000 tokens in all, so most of those rows are computed again.

## Cause

Most of these requests fit only alone, which allows 3.8 tokens a second. Why so many prompt rows are repeated is not known. Preemptions explain only some.

## Test

`test_a_tiny_cache_gets_through_a_long_queue` runs that seed with its limits unchanged, and is expected to fail.
