# What a sibling costs the first stage

**Drafting no levels ahead of a step gains the 135M up to a fifth, on the same cores. A fifth machine gains a quarter more at 32 streams.** An uneven split gains less, and would slow a full ring.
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

## The toy

`haste=0` gains `steady` 1% in virtual time, and takes `repetitive` from 31 times off to 17.5, since even a sure n-gram then waits for the drafter. At 0.01 they gain 0.5% and lose 2%. We left it.
Free noting would add 1.3% on `harbourline` and 3% on `lan`, so we did not build the half of it that could be had.
