# Guards that lend

**The guards stopped speculation at each run of bad luck, and so kept it from ever paying. A stream is now lent part of what a proven drafter should gain it, and drafts go to the slower streams.
In virtual time, 150 chats at a Zen 5's costs went from 0.99 of off to 1.26, and their slowest 1% from 0.94 to 1.08. With no guards they gain no more, so rows bound them now.**
**On a real Zen 3 with AVX2, 64 chats gained 1.18 in one run. In another the budget rested, and they missed the floor.** See [the end](#real-runs).

    python -m experiments.siblings.record_tasks TRACES MODEL SIBLING
    python -m experiments.siblings.sustained TRACES chat:150:zen5,chat:64:avx2,agents:32:avx2 '' ring.drafting.slowdown_guard._CREDIT=0

## The method

Production stages play 32 answers of SmolLM2-1.7B to tasks about functions, in virtual time. The costs are fitted to real runs of [eight Zen 5s](eight-machines.md) and of a Zen 3. Each figure is one run, and a seed moves it by about 0.04.
Our recording came from an earlier form of that script, with other functions and wording.

The simulation had assumed that a sibling hits as often however little it has read. It does not, and each draft now comes from the nearest of these recordings.

| tokens read before a draft | 20 | 60 | 190 | all |
|---|---|---|---|---|
| SmolLM2-135M-Instruct | 0.55 | 0.67 | 0.73 | 0.78 |
| The base 135M, which the AVX2 cases use | 0.51 | 0.63 | 0.69 | 0.73 |

## What was wrong

A ring had two stable states. In the bad one, the poorest stream had spent its slack, so there were no funds. The sibling then read only 16 tokens of each text, and hit under half of the rows that it was asked about.
So it was not *proven*, got no credit, and each waking spent the next stream's slack on a start that was cut short.

Drafts lengthen a trip by a third, and a stream might fall behind by only four tokens. One that was not boosted lost those in 16 tokens, while easy text took the rows.

## Each change

Each line adds to those above it. Figures are the median and the slowest 1%, on over off.

| | 150 chats, Zen 5 | 64 chats, AVX2 |
|---|---|---|
| Before | 0.99, 0.94 | 1.03, 0.93 |
| With no guards at all, for comparison | 1.18, 1.04 | 1.18, 0.91 |
| A sibling's pass goes before the step, and may be asked about any row in flight. By itself that gains 0 to 0.04. Credit needs less room. | 1.17, 1.01 | 0.96, 0.90 |
| A stream's price goes by a power of its relative speed over 10 s, and fast streams are braked | 1.19 to 1.27, 1.06 to 1.11 | 1.16 to 1.20, 1.00 |
| The loan, and a drafter is proven at 0.35. Without these, the line above fell to 0.97 in some seeds and with small changes. | 1.24 to 1.26, 1.08 | 1.19, 1.02 |

Thirty-two agents make 1.34 and 1.10 with AVX2, and about 1.85 and 1.5 at an Ice Lake's costs. The toy's `steady` went from 2.86 to 2.85 times off, and its slowest 1% from 2.22 to 2.31.

- **The loan** is a quarter of the promise, times the tokens to come but the last 32. Lent on all of them, answers of 8 tokens that were never guessed fell to 0.89. It [also ends](bugs/f2121-a-loan-that-never-ended.md) for a stream that gets no drafts, and now goes by [the stream's outlook](lending-by-outlook.md).
- **The promise fades with the ring's room,** counting the drafter's rows twice. Without that, 64 streams with the 360M fell to 0.93.

## What lost

| idea | result |
|---|---|
| A price that allows for slower streams sending less, and for the prompts that faster ones bring | Within the noise for chats and the toy, and lower for agents |
| A boost of three times for every stream that is behind | 0.97: when many are behind, nobody pays |
| A lead-in of half the usual answer, whatever the funds | No gain once running, and 0.98 when all streams start together |
| Three times the funds for lead-ins | Within the noise |
| Steps twice as large; further passes ahead; the price times 0.55 or 1.6; merging more at later stages | No gain |
| Chats' prompts in the long lane | 1.19 and 1.08, and first tokens came later with speculation off too |
| No drafts while a prompt waits | First tokens hardly sooner, and 1.08 with AVX2 |
| Steps that carry the streams of one system prompt | 1.01 to 1.02 for off, and no gain with drafts |

## What bounds it

A stage that spends a share `u` of its time on rows takes `step_s / (1 - u)` for a step, and a token waits for about seven steps besides the wire's 165 ms. At 150 chats, `u` is 0.43 with speculation off, over a quarter of it for prompts.
By that model, chains of 2.5 tokens for 3.4 rows would make 1.5 times off, if each left whole with its root. We get 1.26, since each further level waits for a step, and the second stage has seven layers.
A free drafter gave 1.19 under the price of the time, since that stage then queued. So the next gain is in cheaper rows, or in more rings.

Agents with speculation off cannot reach twice 0.6's 2.2 tokens a second on that Zen 3. That leaves 15 ms for each stage, of which reading its weights takes 11, and four rows with one prefix take 9 more.

## What is left

- **At 200 chats on the Zen 5's costs, the budget rests: 0.96, and 0.94 for the slowest.** The split of 5/7/6/6 alone costs 0.03. With no guards they would make 1.07 and 0.97.
- **First tokens** come 1.15 to 1.35 times as late on average. With AVX2 the slowest, of a few dozen, came 1.2 to 1.9 times as late.
- When all streams start together on an overloaded ring, the bad state can still last for a whole answer.

## Real runs

All stages shared 32 cores of a Zen 3, in `int8`, with the base 135M. Each is one run, with outputs unchecked. Off was timed earlier in its run, with fewer prompts and shorter texts, which flatters it.

| off, on | median | slowest 1% | total | the budget rested |
|---|---|---|---|---|
| 64 chats | 3.52, 3.12 | 3.50, 2.86 | 224, 215 | 40% of the time |
| 32 agents | 3.01, 2.94 | 3.00, 2.81 | 97, 103 | 63% |

The sibling hit 0.49 of the rows that it was asked about, where virtual time has 0.6.

Later runs, with quicker kernels, timed every arm over the same 35 s. *Loose* guards have `_ANSWER_SLACK=0.5` and `ALLOWANCE=0.1`. Two answers of the second line were checked, and were exact.

| | median | slowest 1% | total | first token's p99, s |
|---|---|---|---|---|
| 64 chats, off | 3.25 | 3.24 | 208 | 1.23 |
| On | 3.85: **1.18** | 3.31: 1.02 | 257: 1.24 | 1.31 |
| On, loose | 4.02: 1.24 | 3.35: 1.03 | 266: 1.28 | 1.36 |
| 32 agents, off | 3.01 | 2.99 | 96 | 1.67 |
| On, loose, while the host took cores away | 3.88: 1.29 | 3.25: 1.09 | 127: 1.32 | 2.26 |

The budget never rested in those, and the sibling hit 0.62 to 0.65. The agents' run with the guards as they are was cut off by our limit on time, and gave no figure.
So the real ring seems to have both states too. We do not know how often it falls into the bad one.

The toy took turns with 0.6 on that Zen 3, three runs each, and every output was exact. The three loads ran side by side, on cores of their own.

| median stream, tokens a second | 0.6 | now |
|---|---|---|
| `steady` | 13.37, 13.00, 13.29 | 13.28, 13.10, 12.87 |
| Its total | 2,419, 2,365, 2,403 | 2,471, 2,436, 2,434 |
| 8 streams | 25.3, 25.6, 25.8 | 25.6, 25.8, 25.8 |
| One stream, of two requests | 52.7, 54.1, 54.4 | 54.1, 54.2, 54.5 |
