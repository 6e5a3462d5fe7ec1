# Overload on real machines

**Admission was sound, and what lay under it was not.** A step's fitted fixed cost fed on itself, a small model's first stage had
too many layers, and mirroring flooded twins that had just recovered. With those mended, twins behind one gateway keep every bound
on waits, gaps and refusals. **Four machines complete 0.83 of their capacity as overload begins, for an aim of 0.85,** and 0.98
after that. Their speed varied twofold, which spoiled several runs. [The figures](#the-figures-of-04) have their own page.

**The problem.** Offered twice its capacity, SmolLM2's ring completed 17.6 a second in one run and 11.5 in a later one. We suspected
the store of pages, the thread pool and drafts. We then printed each stage's rows, steps, busy time and fitted cost every 5 s, and
sampled the first stage's stacks. It was not the first or the last: a full ring priced drafts out, and the store was not in the stacks.

## A fit that fed on itself

A full ring's steps may be 9.6 times a step's fixed cost, which is the intercept of a fitted line. But a prompt's row is cheaper
than a stream's, and prompts fill the largest steps. So the line is too flat and the intercept too high. That lengthens steps, and
with them the timeout and the window, which admits more prompts.

| seconds into one run | 60 | 90 | 100 | 110 |
|---|---|---|---|---|
| the first stage's fitted fixed cost, ms | 7 | 12 | 20 | 21 |
| a trip, s | 0.37 | 0.47 | 0.58 | 0.59 |
| streams | 933 | 1,279 | 1,345 | 1,418 |

That run computed more rows than any other, and completed the fewest requests, 10.1 a second. **Completions are not capacity.** If a
request lasts `L` seconds, a full ring holds about `0.7 L` seconds of work that has been done and not delivered. Over the first 120 s
that leaves 0.86 of the capacity at `L` = 40, and 0.74 at 60.

Steps now grow with no more than twice what a one-row step took as the worker started, and may always take 25 ms. We left the fit
itself alone, since the price of a draft depends on it. A limit of 22 ms gave trips of 0.28 s against 0.37, and 11.7 completions a
second against 10.1, though it admitted fewer. Seven threads in place of eight, beside the gateway, made no difference that we could see.

## The first stage schedules too

With eight layers each, the first stage was 0.86 busy and the next two 0.5 to 0.6. It spent 29% of its time outside the kernels,
against their 16%, and shared its machine with the gateway. The split now counts scheduling as nine million weights, which is
nothing beside an 8B's layer. SmolLM2's went from 8, 8, 8, 6 to 5, 9, 9, 7.

That made a later stage the slowest, and showed two faults in how the first paces itself.

- **It ignored that stage's fixed cost,** and so sent too much. The correction for queues is proportional, so a queue stayed, and
  trips took 0.5 to 0.7 s on one twin against 0.3 on the other. With the fixed cost counted they took 0.3 to 0.4.
- **It sent half steps,** as soon as half would fit, and two halves are just too large to merge. The slowest stage ran 45 to 50 steps a
  second. While prompts pile up it is now sent whole ones, and runs 30.

The expected wait also remembered too much. Its memory was 5 s of prompts' work, which is 20 s when streams have most of the ring,
and completions come in waves about that long. It is now 5 s by the clock, or twenty requests' work if that is more.

## One tenant

A cluster without keys is often one tenant, and our runs had forty. A review offered one tenant's requests, of 40 tokens in and 128
out, at four times the capacity with a bound of 10 s, in virtual time. As the ring filled, they waited up to 33 s.

| | longest wait, s |
|---|---|
| A tenant's own prompts get a fifth of a step too, as others' did | 19.9 |
| three tenths instead | 19.2 |
| a fifth, and for its first 10 s a queue is priced with its answers, up to twice their prompts | 17.5 |
| **for its first 30 s, and up to four times** | 12.2 |

That share begins once a prompt has waited a second on the ring. The price is that a burst is refused sooner than it need be, if
`max_tokens` overstates its answers. With 400 tokens out, **9 of 291 still waited up to 67 s,** where the p99 had been 97. We think that the
tenant has then taken all its places, so that nothing starts until its first answers end, and the estimate does not see that coming.

## Old against new

For an hour we feared that the ring had lost a quarter of its capacity: `0eb620f` had served 22.5 requests a second, and we never saw
more than 20. Run one after the other on the same machines, it served 14.7 and `115270a` 15.9. That is one pair.

| four machines, at twice and four times the capacity | offered as its capacity | completions a second | first token's p99, s | back to normal, s |
|---|---|---|---|---|
| `8dd2a4e`, no spare | 17.6, measured | 16.4 | | |
| `096eb6c`, with a last stage twice as slow as usual | 21 | 13.2; 15.3 | 14.2; 14.3 | 8.2 |
| `115270a`, with a host that took a third of the time at the end | 15.9, measured | 13.1; 15.6 | 13.6; 26.9 | 39.9 |

A queue's wait is promised from its present speed. If the ring then slows threefold, those already in it wait that much longer.

## Twins

| at twice and four times the capacity | first token's p99, s | longest gap, s | a refusal's p99, s | hedged | back to normal, s |
|---|---|---|---|---|---|
| `247a111` | 63; 90 | 3.6; 7.3 | 0.40; 77 | 0.45% | 45 |
| cheaper arrivals, and the step and split above | 11.2; 11.4 | 1.6; 4.2 | 0.19; 1.11 | 2.2% | 39.9 |
| **and the pacing, the thread pool and what follows** | 9.8; 12.1 | 1.5; 1.9 | 0.14; 0.26 | 0.15% | 15.5 |

In the second run, both rings fell to half their speed as the overload ended. One had time to spare, and so began to mirror a
thousand streams' pages, which the other had to take in. Those streams had seconds to live, and their pages cost more to send than to
compute. Cheap pages now wait until the ring has had time to spare for about half a minute, unless its twin is new. A lower
rate for all would have been simpler, but the toy's twins need theirs to refill between faults. The gateway also collects all its
garbage a quarter as often. We did not measure these changes apart.

## Drills

- **Killing every worker in turn** left 29 streams waiting 3.6 s for a repair, while 108 others were hedged in 0.7 s. We had
  blamed a twin that was behind in its copying. But a stream was hedged at most once in eight tokens, even if that hedge had been a
  false alarm. In the simulator a false alarm and then a kill gave the same stall. False alarms no longer count, and the drill now gives 1.10 s, for a bound of 1.0.
- **A stage paused for 75 ms in every 100** went unnoticed because pings, though due every 230 ms, left only on heartbeats, every 300.
  They now have a timer of their own.
- **A sound first stage was replaced as it first loaded.** It said that it was loading only after a second or two, and loading can hold
  the interpreter from the start. A worker now says so from when it has no layers.
- **The wait for a restarting ring's late machines** began again with each one's return. It is now 5 s in all.

## A seed that proved nothing, and then something

Seeds 2286 and 770127 failed for provoking no reject. Their rings were rightly too full to draft, so we played such seeds again with
`fixed:1` in place of their own run. A reviewer found that looser, and finished the dropped run: 812 streams failed as stalled on a
sound ring. While any stream resumes, the others' decode rows get a tenth of a step. With `--stall-s 3` they ran out of time, were
resumed, and held up the next. The first stage told gateways which prompts were only waiting, and now tells them of decode rows too.
Such a seed must now pass both runs.

## What is left

`placement/` and `coordinator/rings.py` are no smaller. We found no rule there without a test that fails without it. Deleting two
interfaces that had one implementation, and other duplicates, saved 113 lines, and the changes above cost 55. `Timing` still has 13
fields, and there are still seven detectors. One timer has gone, for reporting a load, and one has come, for mirroring.

## The figures of 0.4

Admission has since been replaced by [the fair queue](fair-queue.md).

[The audit](../tools/audit/README.md) floods the toy, slowed to a capacity of 6 requests a second, under `--max-queue-s 10`. Each figure is one run, and misses are in bold.

```sh
python tools/audit/audit.py flood flood-kill flood-cold flood-twins --seed 61
```

| | aim | saw |
|---|---|---|
| completions a second, at twice and four times the capacity | 5.1 | **4.0**; 5.7 |
| first token's p99 | 15 s | 12.6; 10.7 |
| back to normal | 20 s | 10.8 |
| longest gap when a stage is lost: its spare has its pages; has none; with twins | 12 s | 9.7; 9.4; 5.6 |
| longest wait for a first token then | 27 s | 15.7; 14.5; 16.2 |

The rest are from before the limit, and before `--max-queue-s` was enforced.

```sh
relay serve smollm2.gguf --stages 4 --max-queue-s 10       # and `relay join` on the others
python -m experiments.overload --url URL --model smollm2.gguf
```

That offers half the cluster's capacity, then twice and four times it for two minutes each, and then half again. Requests
have 238 tokens in and 128 out, from 40 uneven tenants. These are SmolLM2 on separate virtual machines of 8 cores, with
`harbourline`'s delays and 0.1% loss. One gateway and the clients share a first stage's machine. Each column is one run, and no
sampled output differed from the reference. Pairs are for twice and four times the capacity, and misses are in bold.

**These machines' speed varied by a factor of two from minute to minute,** and the slowest sets a ring's. With 1,200 steady streams
these four served 15.9 requests a second, and `0eb620f` had served 14.7 on them just before. On others it once served 22.5.

| | aim | four machines and a spare | `--standby`, eight and a spare |
|---|---|---|---|
| offered as its capacity, a second | | 15.9 | 38 |
| completions a second | 0.85 of its own and of `0eb620f`'s; twins 1.5 times that | **13.1**; 15.6 | 31.0; 37.4 |
| tokens a second | | 2,113; 1,840 | 4,540; 4,866 |
| first token's p99 | 15 s | 13.6; **26.9** | 9.8; 12.1 |
| longest gap | 3 s | 0.7; 1.3 | 1.5; 1.9 |
| a refusal's p99 | 1 s | 0.09; 0.12 | 0.14; 0.26 |
| stages replaced; streams hedged | none; 1% | none; none | none; 0.15% |
| back to normal | 20 s | **39.9** | 15.5 |

The four machines ran `115270a`, and the twins `e9543b6`. In the four machines' last 90 s their host took back a third of the
first one's time, and the ring ran 2,200 to 3,100 rows a second instead of 7,000. The long wait and the slow return fall there.

- **Completions lag as overload begins.** A request takes 25 s on a quiet ring and 45 s on a full one, so for most of a minute
  few end, though the ring is working at its full rate. That alone costs the first two minutes about 0.15 of the capacity.
- **Clients that hang up.** At the default `--max-queue-s`, with clients that leave after 30 s without a token, four machines
  completed **13.9** a second at twice the capacity, and about 19 once it had filled.
- **A stage killed at the peak** of that run, at four times the capacity, left **13.2** a second. Its spare had to compute 900
  streams' pages again, which took 27 s, and the clients of 155 streams left meanwhile. SmolLM2's pages are cheaper to compute than
  to send, so a spare has none.
- **One gateway is about full** at 150 requests and 5,000 tokens a second. Give a larger cluster a second.
- **Beside a busy loop on every core** of one machine, the ring ran 0.46 of its usual rows a second, and of all machines 0.56.
  [Those figures are rough](shared-cores.md#a-whole-ring).

On `thin` (`relay bench --profile thin --repeats 5`, one machine of 8 cores, `f97c636`) every request was complete and exact. The first
token's p99 should be within 1.25 times off's in each pair:

| arrivals over | off, s | on, s |
|---|---|---|
| 20 s, as in `steady` | 6.07, 2.70, 4.21, 3.98, 3.97 | 4.00, **3.62**, 2.85, 4.27, 4.40 |
| 30 s | 1.79, 1.67, 1.88, 1.87, 2.03 | 1.93, 1.79, **3.40**, 1.84, 1.78 |
