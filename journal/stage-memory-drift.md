# Why a stage grows after its cache is full

We found no leak. Two indexes are still growing then, and both stop: the prefix cache's tables after about half an hour,
and the index of stored pages when the disk reaches its limit or its pages begin to expire. Nothing was changed.

## The problem

In a soak of 20 minutes on the toy, each stage's private memory rose for 7 minutes, as the prefix cache filled to its
soft limit of 33,750 pages. In the other 13 it rose by 15 MB more, or 1.2 MB a minute. The soak did not show whether that ends.

## What is kept for each request

We ran 350 requests, each of a new tenant, through the simulator's real workers, with a cache of 512 pages so that it was full at once.
One in ten had 5,000 tokens. `tracemalloc` compared the heap after 150 requests and after 350, over all four stages.

| what grew | by | it stops at |
|---|---|---|
| The index of stored pages, `FileIndex` | At most 380 bytes a file. That counts the simulated disk's own copy of each name. | `--kv-disk-gb`, or a day's pages |
| The keys of ended texts, for a new partner | 1.4 MB | `MAX_ENDED_TEXTS`, 64 |
| Each tenant's last output, for drafts | 375 bytes a tenant | `MAX_TENANTS`, 1,024 |
| Every other line of a stage's code | Under 25 KB each | |

## What the process holds

Our first guess was the index of stored pages alone. But the soak wrote about 900 files a minute, which is only a quarter of the drift.
The rest does not show in a small cache. A Python dictionary that has its keys replaced doubles its table, though it holds no more, and the
prefix cache has three with an entry for each page. They begin to churn just when the cache is full.

So we drove the real `PagePool` and `FileIndex` alone at the soak's rates: 4,700 pages and 900 files a minute, and a disk of 2.5 GB.
These are MB of resident memory beyond that at minute 7.

| minute | 20 | 40 | 60 | 100 | 180 | 240 |
|---|---|---|---|---|---|---|
| The prefix cache | 5.3 | 9.0 | 9.0 | 9.0 | 9.0 | 9.0 |
| The index of stored pages, which is full at minute 97 | 4.2 | 10.4 | 15.0 | 26.8 | 28.8 | 32.6 |
| Both | 9.4 | 17.7 | 24.9 | 37.7 | 39.8 | 39.8 |

That is 9.4 MB of the soak's 15, and the ended texts' keys are about one more. The soak's spares, which had no pages, grew by 4 to 8 MB, so about
that much is not the cache's or the store's.

## What is left

- This is a reconstruction. We did not run real processes for the hours that it would take to see them level off, and did not trace the spares' growth.
- The index was not counted in `--memory-gb`. It now is, and gets a 32nd at most (`worker/memory.py`). It takes about 370 bytes for each page on the disk. That is 1.3% of the disk's bytes with the toy's
  pages of 28 KB, or 280 MB for the default 20 GB. With pages of 1 MB it is 8 MB.
