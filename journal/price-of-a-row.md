# The price of a row

**A step reads each stream's KV cache once, whatever its rows. Each stage now measures that cost apart, drafts are priced by it, and a chain leaves in one step where that is cheaper.
In virtual time, agents went from 0.90 times off to 1.7 with VNNI, and to 1.3 with AVX2. Off itself became 1.4 times as fast for them.**
Chat at 64 streams gains from cheaper rows, and hardly from this. At 300 streams on 32 cores the ring is full, and speculation gains nothing.
**Real processes with AVX2 gained less: 1.08 for the median agent, and 1.26 in total.** See [the end](#real-runs-on-32-cores).

## The problem

With SmolLM2-1.7B and its 135M, single runs had given 0.86 of off for agents, and 0.90 at 300 streams. On four threads of a Xeon (Ice Lake, VNNI), six layers in Q8_0 took these milliseconds.

| rows of each stream | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| 1 stream, at 400 tokens | 13.8 | 14.1 | 15.7 | 17.5 |
| 32 streams, at 400 | 64.5 | 102 | 181 | 326 |
| 4 streams, at 4,000 | 61.3 | 63.0 | 69.9 | 91.5 |
| The 135M, 1 stream at 400 | 6.7 | 7.1 | 8.0 | 9.7 |
| The 135M, 32 streams | 30.9 | 49.9 | 71.0 | 129 |

So reading a chat's cache costs 0.7 of a row, and an agent's about ten rows. The meter knew only rows, and slots past 2,048 for each row. It learned those from prompts and tokens together, so it
overcharged the one and undercharged the other. The token budget then held the ring back, with speculation off too, and the price of any draft was over one.

## The method

`experiments/siblings/sustained.py` keeps streams in flight through production stages in virtual time. It plays 24 recorded answers to requests to explain, test, review or edit a function, at temperature 0.7.
The 135M hit 0.70, 0.87, 0.75 and 0.87 of those. **Its costs are a model:** the table's, scaled to eight threads, and for `int8` and `avx2` by the kernels' reported gains.
Agents play the same answers after 4,000 tokens. Each figure is one run of 60 s, and small changes move a ratio by about 5%.

| median stream: off's tokens a second, and on over off | before | the new meter and price | with chains, and the rest |
|---|---|---|---|
| 32 agents, Q8_0 and a 16-bit cache that is not shared | 1.75, **0.94** | 2.6, 1.03 | 2.6, 1.36 |
| 32 agents, `int8`, VNNI | 2.36, **0.90** | 3.4, 1.61 | 3.4, 1.73 |
| 32 agents, `int8`, AVX2 | | | 3.1, 1.26 |
| 64 chats, `int8`, VNNI | 3.8, 1.88 | 3.9, 1.88 | 3.9, 1.94 |
| 64 chats, `int8`, AVX2 | | | 3.5, 1.33 |
| 300 chats, `int8`, VNNI | 2.7, 0.98 | 2.8, **0.91** | 2.7, 0.98 |

All have six layers a stage. The load ramped up over 30 s in the first column, and over 50 s in most of the others.

## What changed

1. **One fit for all of a step's costs** (`StepCostMeter`): the step, each row, each slot read, and each row's far slots. None may be negative.
   A shared prefix needs no rule: the fit finds that a further stream reads little.
2. **A step costs no less than it was timed at.** Large steps hide the reading of weights, so a line through them met zero. Steps are sized by that cost, and seven prompts waited 16 s behind tokens that each filled one.
3. **A draft that leaves alone pays for its reading.** The price of a row is capped at the tokens that it can displace, and the slowdown guard's charge is spread likewise.
4. **Passes ahead of a step, where the readings that they spare outweigh a pass.** With the unshared cache that gave 1.46, against 1.16 at under a third of the credit. At three times the credit, 64 chats fell from 1.88 to 1.68.
5. **The drafter is timed,** and costs no less than its weights say. A pass is charged half the price, since it holds up one stage: 1.27 to 1.39 for chat with AVX2, with the first of the options below in both.
6. **The guard knows a full ring.** Cheap chains of sure n-grams raised the total by 3% at 300 streams, and the slowest 1% fell to 0.91. The guard took a token to wait one step at each stage, where it queues for several.
   Drafts are now blamed for their share of the whole wait: 0.96 to 0.97.

The toy's `steady` kept its speed in virtual time: 15.16 tokens a second, and now 15.18. One stream gained 1% and `repetitive` 5%. Eight streams, `storm` and `lan` lost 1.5 to 2%.

On real processes, one pair of runs of 25 s had one thread a stage on four busy cores of that Xeon, `int8` weights and cache, and 8 chats.
The median stream made 2.09 tokens a second off and 3.32 on, which is 1.59, and the slowest 2.09 and 2.88. Their outputs were not checked.

## What was not kept

- **Taking a ring for full at four fifths.** The slowest of 300 streams gained 0.02, but a burst of prompts then looked full too, and paused good siblings for whole answers.
  The rule that we kept is not far from that: the square of the fullness, in place of its fourth power, paused one run of agents throughout.
- **A price that allows for slower streams sending less,** `1 / (1 - load × (1 - held))`. It gained 5% at 64 streams, but lengthened first tokens, and is too low on a full ring.
- **Spreading the charge for waiting prompts as the guard's is.** It gained nothing, and agents' slowest first token went from 2.5 s to 3.9, where off's was 1.7.
- **A shortlist of 16,384 tokens, and not 36,864.** The readout fell from 2.4 ms to 1.4 of a pass's 25, and hits from 0.785 to 0.780.
- **Reading less of a prompt.** The last 64 tokens gave 0.73, and the whole 0.79.

## What bounds it

- **The first stage.** A sibling's row costs half of a stage's, where its weights say a third, and its pass half of a step. On a full ring of chats that is more than the reading that a chain spares.
  Its norms, roundings and cache writes run on one thread below 113 rows. Sharing them sooner took 15 to 25% off a pass in one run, and has since been done.
- **Python** is 11% of the first stage at 64 streams, against 3% with speculation off, and 2 to 3% of the others. It is spread thin: no function has a twentieth of it.
- **An uneven split trades the floor for the gain.** Layers 4/7/7/6 gave 2.16 at 64 streams, but 0.93 at 300, of which 0.95 with no drafts at all.
- **First tokens.** The slowest came 0.1 to 0.8 s later than off's, often past the bound of 1.25 times or 250 ms. Faster streams also send more prompts, and each figure is the worst of 15 to 130.

## Real runs on 32 cores

All stages shared one AMD EPYC with AVX2, at seven threads each, with `int8` weights and cache and the four cities' delays. The base 135M drafted, not the instruction-tuned one.
Each cell is one run of 40 s, off and then on. No request failed, and the nine answers that were checked equalled the reference, seven of them with speculation.

| | median stream | slowest 1% | total | first token's p99, s | what held drafts back most |
|---|---|---|---|---|---|
| 64 chats | 2.36, 2.51 | 2.34, 2.42 | 147, 173 | 27.7, 1.7 | the guard, 38% of the time, and the budget's rests, 34% |
| 32 agents | 3.08, 3.32 | 3.08, 3.01 | 98, 124 | 1.44, 1.41 | the guard, 53% |
| 300 chats | 1.26, 1.33 | 1.18, 1.31 | 337, 385 | 53, 47 | prompts, 70% |

**The aim of 1.2 for the median was missed.** Only the agents' pair is a clean one.

- During both runs of 64 chats the host took away two to four cores' worth of time, and more from off.
- At 300 the ring was still working off its first prompts, and 2% of tokens were drafted. So that ratio is the machine's drift.
- The planner split the layers 6/7/6/5 for off, and 5/7/7/5 for on. A step cost 13 to 20 ms, and a row 0.8 to 1.2 ms more.
- With drafts, at 64 chats and for agents, no stage was over 67% busy, and the sibling took 8 to 11% of the first. **So the guards bound it, and not the cores.**
- At 300 streams each stage spent 7 to 14% of its time outside its layers and sampler. That has not been profiled.

An earlier pair lost 12 requests, since an integer among the trees' terms had their kernels compiled again in mid-step. That is fixed.

### Why the guards bind

With a step's and a row's costs added, as these runs show them, and more noise, virtual time does the same. A drafter gets credit only if the ring has room for 3.5 rows a token
(`TokenBudget.savable_share`), where a sibling sends 1.2. Without credit, the poorest stream's funds bound all reading. It is then never read, gains nothing, and keeps the guard's charge high.

| on over off, in virtual time: median, slowest | as it is | room for 2 rows | and the price over `1 + 2 × promise × price` |
|---|---|---|---|
| 64 chats, that EPYC's costs | 1.11, 0.99 | 1.17, 1.00 | 1.28, 1.03 |
| 32 agents, likewise | 1.22, 1.07 | 1.28, 1.04 | 1.33, 1.06 |
| 150 chats, a Zen 5's costs | 1.01, **0.91** | 1.19, 0.97 | 1.24, 0.99 |

With both, the toy's median is within 1% of what it was before this entry's work in `steady`, `storm` and `lan`, and 2% lower at eight streams. Allowing more misses in a row changed nothing. Room for 1.2 rows lowered the slowest of 220 streams from 0.93 to 0.91.
[A later entry](guards-that-lend.md) replaced both changes. They gained 1.27 to 1.30 [on real machines](eight-machines.md), but lengthened agents' slowest first token in virtual time, from 3.1 s to 5.2.

**On a ring that is busy but not full, the slowest 1% made 0.91 to 0.94 of off over 40 s** in those simulations, at 120 to 300 streams. At 150 streams, 0.02 of that remains with no drafts, from the uneven split and Python.
The guard's slack is for a whole answer, of which 40 s is under half. `python -m tests.simulator.floor 7000:7120`, which compares whole answers, missed in none of its 120 cases.
