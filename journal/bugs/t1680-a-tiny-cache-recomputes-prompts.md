# T1680: A ring with a tiny cache ran its queue's requests one at a time, and one seed's queue took 360 s

State: mended.

## How it showed

Seed 7586 of the simulator has a cache of 12 pages, and a trip of 0.26 s. It must finish its queue of about 1,200 tokens within 300 s of the heal.

## Cause

Each sequence was granted 96 slots beyond its text, which was half of that cache. So most requests ran alone, at 3.8 tokens a second.

We first thought that prompts were computed three times over. They were only counted so: 6,352 of 8,942 rows came from the prefix cache, as 73 dropped trials and 32 preemptions opened their texts again.

## Fix

That grant is at most a fifth of the cache, which changes nothing from 30 pages on. The queue now takes about 265 s.

## Test

`test_a_tiny_cache_gets_through_a_long_queue` runs that seed.
