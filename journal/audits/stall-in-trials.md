# The stall of 4.0 s in `trials`

**The likeliest cause is that a repair waited for etcd to sync a shared disk, and 0.7 no longer does.** Slow syncs give the old version the same stall, at the same
step, and give 0.7 none. That is not proof: the first runs' logs and disk timings are gone, and the seed of the earlier one was never noted.

[The audit of `1b823a32`](1b823a32.md) saw gaps of 4.0 s after stage 0 was cut off, and 3.0 s after stage 2 was paused. The silences were reported on time, but
the plans came 2.5 and 1.4 s later. Four clusters shared one disk.

## The same faults, with slow syncs

Three gateways served 20 streams, and `strace` delayed each sync by a member of etcd. Each figure is of one run, on seven cores of a Xeon Ice Lake that were 93 to 97% busy.

| version | each sync | stage 0 cut off: report to plan | its longest gap | stage 2 paused: report to plan | its longest gap |
|---|---|---|---|---|---|
| `1b823a32` | as it is | 0.2 s | 1.9 s | 0.4 s | 2.1 s |
| `1b823a32` | 0.4 s longer | **3.9 s** | **5.5 s** | **2.9 s** | **4.6 s** |
| 0.7 | as it is | 0.2 s | 1.7 s | 0.1 s | 1.8 s |
| 0.7 | 0.4 s longer | 0.1 s | 1.7 s | 0.1 s | 1.8 s |

So full cores alone do not bring it about. The old repair lost seven to nine times a sync's delay, so syncs of 0.2 to 0.25 s would explain what was seen.
Since `4b46ae46` etcd does not sync. The audit's `slow-syncs` repeats the last row.

## `trials` itself

With the seed 9901 on `f3fcc067` it broke no promise. Its four lost stages cost gaps of 1.5 to 1.7 s on cores that were 67 to 80% busy, and each plan came within 0.2 s of the first report.
The scenario has changed since, so that seed now aims at other stages: it cuts off stage 3, and pauses stage 1.
