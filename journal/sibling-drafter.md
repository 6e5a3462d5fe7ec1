# What a sibling costs the first stage

[Later runs](off-the-critical-path.md) overtake the table here, and did not repeat the losses of lone code and of off.

**On real processes, drafting no levels ahead of a step gained the 135M's lone chat a quarter, and cost its lone code 15%. At 32 streams that machine was too full to gain.**
In virtual time, at a faster machine's costs, it gains a fifth at 32 streams, and a fifth machine a quarter more. An uneven split gains less, and would slow a full ring.
A lone stream of chat is bound by its hit rate: even a free drafter would make only 3.8 times off.

## The table in virtual time

`experiments/siblings/virtual.py` runs the production stages on SmolLM2-1.7B's recorded answers and its siblings' drafts, at temperature 0.7. Work moves a stage's clock by what it took on two threads, so
passes ahead delay their step, which the simulator's modelled cost leaves out. For `744b338`'s policy it gave 3.1, 2.4 and 1.4 on chat, where real processes had given 3.1, 2.1 and 0.9 to 1.5.
The hit rates are 0.66 on chat and 0.85 on code with the 135M, and 0.73 and 0.89 with the 360M. Reading only a prompt's last 16 tokens takes up to 0.02 off each.

These are the median stream with the 135M, on over off, on the questions for tuning. All but the fifth machine's line are without guards. Each later line is the second with one change.

| | chat: 1 stream, 8, 32 | code: 1, 8, 32 |
|---|---|---|
| Two passes ahead of each step, as before | 3.05, 2.37, 1.46 | 6.05, 3.67, 1.91 |
| **None** | **3.51, 2.52, 1.68** | **5.92, 3.95, 2.32** |
| Layers 4/7/7/6 | 3.60, 2.68, 1.85 | 6.26, 4.26, 2.58 |
| **A fifth machine** of two threads, with one layer and the drafter | 3.65, 2.90, 2.11 | 6.52, 4.71, 3.07 |
| Half of a pass's fixed cost (not built) | 3.59, 2.70, 1.83 | 6.25, 4.18, 2.51 |
| Rows and passes at 0.7 of their cost (not built) | 3.59, 2.81, 2.07 | 6.32, 4.53, 2.94 |
| The roofline of this policy: a free pass | 3.77, 2.93, 2.12 | 6.70, 4.80, 2.95 |

- **Passes ahead** hold up every correction, and each pays a fixed cost that is three quarters of a stage's. They may now add a quarter to a step, where they could add 0.7. So siblings make none, and heads fewer.
  A drafter that costs 0.17 of a slower stage went from 2.8, 2.3 and 1.4 on chat to 3.2, 2.4 and 1.5. **A lone stream of code can lose:** 8% with a drafter of 0.6 of such a stage, and 15% with the 360M's hits at 0.5.
  Allowing them only in steps with no correction lost too (3.05 on chat), since a correction still arrives during them.
- **The uneven split** would read prompts and run a full ring at 6/7 of off's rate, which breaks the 95%. The planner already makes one wherever no stage gets 5% slower. `machine.split=4776` runs it.
- **The fifth machine** was only for siblings of half a stage. The 135M now gets it too, if the first city has two machines free. That is a gain from more cores.
- A thread beside the layers would be a third core, or would take one of the layers' two. We did not build it, nor distil a head from the 1.7B.
- The price (0.4 to 1.6 times), the rule for late drafts, the size of a step and the bar for a query each moved the 135M's cells by under 8%, and none gained in all.

## On real processes

    python -m experiments.siblings.table smollm2-1.7b-q4_k_m.gguf 135m-q8_0.gguf 360m-q8_0.gguf --side-by-side

`744b338` and `f609284b` took turns, on questions that nothing was tuned on. Each had four stages of two threads, and the three clusters shared one machine of 32 cores (AMD's family 25). All 1,278 outputs were exact.
The later version has new kernels too. A lone stream is the median of three answers.

| median stream, on over off | aim | 135M, before | now | 360M, before | now |
|---|---|---|---|---|---|
| chat, 1 | 4.3 | 2.54, 2.77, 2.48 | 3.58, 3.56, 3.19 | 3.24, 3.52, 2.99 | 3.47, 3.34, 3.32 |
| chat, 8 | 2.9 | 1.43, 1.29, 1.42 | 1.54, 1.53, 1.63 | 1.32, 1.34, 1.00 | 1.42, 1.15, 1.44 |
| chat, 32 | 1.7 | 1.02, 1.01, 0.97 | 1.00, 0.96, 0.98 | 1.04, 1.00, 0.99 | 1.02, **0.93**, 1.01 |
| code, 1 | 7 | 6.46, 6.52, 5.33 | 5.43, 5.78, 5.95 | 4.34, 4.57, 4.91 | 5.01, 5.37, 4.38 |
| code, 8 | 4.4 | 2.58, 2.40, 2.39 | 2.98, 2.65, 2.88 | 2.18, 2.07, 1.05 | 2.33, 2.40, 2.31 |
| code, 32 | 2.3 | 1.09, 0.99, 1.10 | 1.08, 1.01, 1.12 | 1.12, 1.04, 1.13 | 1.13, 1.09, 1.09 |

- **Every aim is missed.** The cell in bold misses the floor, by its slowest stream too. Every other slowest stream made 0.97 or more.
- A row cost twice what it does on the machine (Zen 5) that the aims and virtual time come from: 32 prompts took 6 s, and not 3. Off made 2.8 tokens a second at 32 streams, and not 3.9.
  So these 32 streams are like virtual time's 64 or more, and this run does not show what [the mended guards](mending-the-guards.md) give.
- Off's lone stream fell from 3.68 to 3.89 tokens a second to 3.47 to 3.59, for a reason that we have not found. That flatters the lone ratios by about 8%. With the 135M, chat went from 9.7 tokens a second to 12.3, and code from 23.8 to 20.1.
- On the Zen 5, shared and busy, single runs of 32 chats with the 135M made 4.0 and 4.3 tokens a second before the loan, 5.3 with it, and 6.2 with no guards. Off made 3.9. The last change to the floor was not run there.
- Not tried: passes ahead only for a stream whose drafts are nearly sure, which might give lone code its speed back.

## The toy

`haste=0` gains `steady` 1% in virtual time, and takes `repetitive` from 31 times off to 17.5, since even a sure n-gram then waits for the drafter. At 0.01 they gain 0.5% and lose 2%. We left it.
Free noting would add 1.3% on `harbourline` and 3% on `lan`, so we did not build the half of it that could be had.
