# What the fixes cost

With speculation, the median stream of `steady` is 2.6% slower at `2e91f39` than in 0.3.0 (`bdec4ca`): 13.37 tokens a second against 13.73.
That is inside the range of 0.3.0's own runs, so three runs neither show a cost of that size nor rule it out. Off is 5.09 against 5.11.
**On `lan` the cost is 9%,** and every run was slower than any of 0.3.0's. We have not looked for its cause. On `thin` it is 4% and on `busy` 6%, where the
commits' ranges overlap. Every finished run was complete and exact, and kept both bounds. Commits after `2e91f39` were not measured.

## `steady` on `harbourline`

The two commits ran in turn, with one cluster at a time, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Its host had
other tenants: in each of the first three rows its cores waited 62 to 73 s in all for the host's, and in the others 2 to 6 s. Every run is listed, in order. In each,
all 300 outputs were complete and exact, and both bounds held.

    make setup
    .venv/bin/relay bench --workload steady.jsonl.gz --speculation off --speculation adaptive

| off / on | median | on over off | slowest 1% | total | first token p99, s | longest gap, s |
|---|---|---|---|---|---|---|
| `bdec4ca` | 5.05 / 14.07 | 2.78 | 4.88 / 10.83 | 1,121 / 2,567 | 0.54 / 0.57 | 0.33 / 0.34 |
| `2e91f39` | 4.98 / 13.68 | 2.75 | 4.80 / 10.61 | 1,107 / 2,513 | 0.58 / 0.57 | 0.42 / 0.34 |
| `bdec4ca` | 5.12 / 12.74 | 2.49 | 4.97 / 9.95 | 1,132 / 2,394 | 0.56 / 0.58 | 0.34 / 0.94 |
| `2e91f39` | 5.10 / 13.37 | 2.62 | 4.95 / 10.45 | 1,128 / 2,481 | 0.56 / 0.57 | 0.34 / 0.33 |
| `bdec4ca` | 5.11 / 13.73 | 2.69 | 4.97 / 10.61 | 1,127 / 2,510 | 0.55 / 0.58 | 0.34 / 0.34 |
| `2e91f39` | 5.09 / 12.96 | 2.55 | 4.93 / 10.06 | 1,126 / 2,430 | 0.54 / 0.57 | 0.32 / 0.41 |

With speculation the gateway used 0.36 to 0.39 of a core, against 0.30 to 0.33 in 0.3.0.

## Other profiles

The commits ran in turn on another such machine, with **four clusters side by side**, each on eight cores and ports of its own. Off and on had different cores.
In the six rounds the machine's cores waited 25, 5, 6, 1, 1 and 42 s for the host's; the last was `2e91f39`'s slowest on `thin` and `busy`.

    taskset -c 0-7 .venv/bin/relay bench --workload steady.jsonl.gz --profile thin --speculation off    # and so on

| off / on | commit | median | slowest 1% | total | first token p99, s |
|---|---|---|---|---|---|
| `thin` | `bdec4ca` | 4.22 / 7.30 | 3.93 / 5.38 | 931 / 1,500 | 12.83 / 14.88 |
| `thin` | `2e91f39` | 4.23 / 7.21 | 3.97 / 5.41 | 933 / 1,510 | 12.49 / 12.15 |
| `thin` | `bdec4ca` | 4.25 / 7.53 | 4.00 / 5.59 | 938 / 1,573 | 12.44 / 11.05 |
| `thin` | `2e91f39` | 4.27 / 7.80 | 3.99 / 5.70 | 942 / 1,598 | 12.41 / 12.49 |
| `thin` | `bdec4ca` | 4.29 / 7.80 | 4.01 / 5.68 | 945 / 1,603 | 13.16 / 11.77 |
| `thin` | `2e91f39` | 4.18 / 6.96 | 3.92 / 5.19 | 928 / 1,467 | 12.04 / 11.84 |
| `lan` | `bdec4ca` | 12.70 / 15.14 | 11.84 / 12.75 | 2,660 / 3,009 | 0.57 / 0.56 |
| `lan` | `2e91f39` | 12.54 / 12.88 | 11.75 / 11.66 | 2,648 / 2,662 | 0.61 / 0.64 |
| `lan` | `bdec4ca` | 12.28 / 15.18 | 11.65 / 12.78 | 2,582 / 3,016 | 0.62 / 0.58 |
| `lan` | `2e91f39` | 12.93 / 13.78 | 11.80 / 12.16 | 2,699 / 2,786 | 0.60 / 0.64 |
| `lan` | `bdec4ca` | 13.10 / 15.44 | 12.10 / 13.24 | 2,721 / 3,027 | 0.58 / 0.58 |
| `lan` | `2e91f39` | 12.36 / 14.11 | 11.50 / 12.61 | 2,614 / 2,835 | 0.59 / 0.55 |
| `busy` | `bdec4ca` | 4.63 / 7.05 | 4.22 / 5.37 | 1,045 / 1,516 | 9.92 / 10.11 |
| `busy` | `2e91f39` | 4.68 / 6.99 | 4.29 / 5.29 | 1,050 / 1,502 | 9.90 / 10.23 |
| `busy` | `bdec4ca` | 4.72 / 7.47 | 4.33 / 5.52 | 1,058 / 1,577 | 10.29 / 10.27 |
| `busy` | `2e91f39` | 4.72 / 7.59 | 4.32 / 5.69 | 1,057 / 1,599 | 9.86 / 10.04 |
| `busy` | `bdec4ca` | 4.74 / 7.82 | 4.35 / 5.78 | 1,061 / 1,641 | 10.00 / 10.20 |
| `busy` | `2e91f39` | 4.62 / 6.56 | 4.24 / 5.07 | 1,040 / 1,432 | 9.93 / 9.98 |
| `near` | `bdec4ca` | 8.21 / 11.43 | 7.73 / 9.16 | 1,715 / 2,368 | 0.55 / 0.71 |
| `near` | `2e91f39` | 8.10 / cut | 7.64 / cut | 1,701 / cut | 0.61 / cut |
| `near` | `bdec4ca` | 8.27 / 10.62 | 7.78 / 8.55 | 1,726 / 2,218 | 0.59 / 0.68 |
| `near` | `2e91f39` | 8.23 / 11.56 | 7.76 / 9.15 | 1,716 / 2,371 | 0.55 / 0.61 |
| `near` | `bdec4ca` | 8.31 / 11.55 | 7.79 / 9.23 | 1,735 / 2,367 | 0.57 / 0.66 |
| `near` | `2e91f39` | 8.16 / cut | 7.70 / cut | 1,709 / cut | 0.56 / cut |

The closest to the floor was `2e91f39`'s first run on `lan`, whose slowest 1% made 0.99 of off.

## What is missing

- We gave each round 262 s, which was too little. `near` with speculation came last on its cores, and had 79 s in the two runs marked "cut". Those that finished took 77 to 81 s.
  The cut runs have no figures, and their outputs were not compared. The one that is left may flatter `2e91f39`.
- SmolLM2 with 8 streams also came last, and was cut off after 76 to 93 s in all six runs, of both commits. **Its cost is not measured.**
- `far`, `saturated` and `lossy` were not run, and `thin` had three pairs where six were wanted.
