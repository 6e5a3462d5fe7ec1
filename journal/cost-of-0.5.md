# What 0.5 cost `steady`

*[A later entry](sharing-the-interpreter.md) won this back.*

With speculation, the median stream of `steady` is **4.5% slower** at `d828b63` than in 0.4 (`744b338`), and 2.7% slower on `lan`. The first token's p99 is 0.12 to 0.24 s later.
That is from two quiet pairs of runs. Between the versions came [warm spares](partners.md), [the fair queue](fair-queue.md), [fronts](fronts.md), new guards on speculation and new kernels.
[Copying pages](partners.md#what-copying-still-costs-steady) probably explains the speed. The first tokens were [the queue's doing](fair-queue.md#an-empty-queue-forgives), which was changed afterwards.

## Every run

The commits ran in turn on a virtual machine of 32 cores (AMD EPYC), with `harbourline` on 18 of them and `lan` beside it on 14. All outputs were complete and exact.
The host was busy during the first pair, and more so for 0.4, so that pair compares nothing.

    taskset -c 0-17 relay bench --workload steady.jsonl.gz --speculation adaptive
    taskset -c 18-31 relay bench --workload steady.jsonl.gz --speculation adaptive --profile lan

| `harbourline` / `lan` | median | slowest 1% | total | first token p99, s | cores' wait for the host, s |
|---|---|---|---|---|---|
| `744b338` | 11.05 / 13.62 | 8.40 / 11.09 | 2,210 / 2,712 | 0.87 / 1.00 | 276 |
| `d828b63` | 11.27 / 14.71 | 9.03 / 12.70 | 2,208 / 2,862 | 0.80 / 0.81 | 61 |
| `744b338` | 13.24 / 17.38 | 10.26 / 14.68 | 2,469 / 3,280 | 0.56 / 0.47 | 4 |
| `d828b63` | 12.45 / 16.79 | 9.98 / 13.92 | 2,371 / 3,163 | 0.72 / 0.59 | 3 |
| `744b338` | 13.04 / 17.29 | 10.20 / 14.55 | 2,453 / 3,255 | 0.59 / 0.43 | 6 |
| `d828b63` | 12.65 / 16.95 | 9.95 / 14.04 | 2,399 / 3,184 | 0.72 / 0.67 | 3 |

| cores used on `harbourline`, in the quiet pairs | `744b338` | `d828b63` |
|---|---|---|
| first stage | 2.76, 2.84 | 2.76, 2.66 |
| later stages | 1.18 to 1.27 | 1.14 to 1.20 |
| gateway | 0.38, 0.38 | front 0.19, 0.18; core 0.17, 0.16 |
| busiest spare | 0.03, 0.03 | 0.10, 0.09 |
| link emulator | 0.24, 0.24 | 0.30, 0.29 |

## After the queue's fix

One run of `1433755` on `harbourline`, on 18 cores of another such machine, made a median of 11.92, a slowest 1% of 9.26 and a total of 2,308. All 300 outputs were exact.
**Its first token's p99 was 0.84 s, so the fix is not confirmed.** Nor is it refuted: 0.4 did not run beside it, the cores waited 13 s for the host, and the other 14 had heavier work than before.

That work was `python -m experiments.copying contexts --max-tokens 10 --threads 2`. With no spares, 60 prompts of 6,000 tokens had first tokens after 14.8 s at the median and 28.5 s at most.
Our limit of 125 s cut off the run with spares, so what copying costs them is still not measured.
