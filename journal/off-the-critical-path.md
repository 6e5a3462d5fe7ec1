# Taking the drafter off the critical path

**We made the sibling's pass cheaper, and left it where it runs. On four machines nothing else gained over a tenth, and the aims are still missed.**
Chat is bound by the 135M's hit rate, and 32 streams on a Zen 3 by the cost of a row. What was built is [rough products](rough-products.md) and [a fix of the floor](bugs/f160-wire-too-short.md).

## Ceilings, in virtual time

These are at a Zen 3's costs, traced in a ring: a row took 3.1 ms of a stage and 1.7 of a pass. That is `machine.fetch_s=0.0016,machine.row_s=0.00052,machine.pass_fixed=0.9,machine.pass_row=3.7` for `experiments.siblings.virtual`.

| median stream, on over off | chat: 1 stream, 8, 32 | code: 1, 8, 32 |
|---|---|---|
| Before | 2.90, 1.91, 0.99 | 4.93, 2.67, 1.03 |
| **A pass at 0.6 of the cost** | 2.96, 2.05, 1.10 | 5.24, 2.92, 1.20 |
| Layers 4/7/7/6, which slows prompts by a seventh | 3.01, 2.04, 0.99 | 5.21, 2.98, 1.01 |
| A fifth machine | 3.13, 2.29, 0.99 | 5.64, 3.45, 1.17 |
| A free pass. Its deep trees make large batches, which delay a lone stream. | 2.46, 1.91, 1.27 | 4.64, 2.99, 1.42 |
| Passes ahead while the next level is 0.7 likely | 2.84, 1.87, 0.97 | 4.47, 2.30, 0.95 |

**The roofline at 32 streams.** Off made 128 tokens a second. With a pass for each, the first stage could make 208, so 1.6 times off with no wrong draft and no fixed cost.

- Moving the pass before the step, so that a correction leaves with its children, moved cells by -4 to +2%.
- Drafting at 0.8 of the temperature, from the whole vocabulary, raised hits by under one point, and speed by no more than the noise.
- A price that allows for slowed streams sending fewer rows gained 3% at most.
- We did not run the drafter beside the layers, which would take one of their two threads, nor distil a head.

## On real processes

    python -m experiments.siblings.table smollm2-1.7b-q4_k_m.gguf 135m-q8_0.gguf

Nothing was tuned on these questions, and all 635 outputs were exact. The slowest stream made at least 1.01 of off's.

| on over off | chat: 1, 8, 32 | code: 1, 8, 32 | off, tokens a second |
|---|---|---|---|
| The aim | 4.3, 2.9, 1.7 | 7, 4.4, 2.3 | |
| Zen 5, seven cores of a busy machine | 3.50, 2.13, 1.59 | 6.13, 4.15, 1.92 | 5.00, 4.81, 4.27 |
| | 3.86, 1.98, 1.45 | 6.87, 3.81, 1.71 | 5.04, 4.86, 4.30 |
| | 3.59, 2.17, 1.49 | 7.01, 3.75, 1.88 | 4.88, 4.66, 3.97 |
| Zen 3, one cluster at a time, on a busy host | 3.29, 1.76, 1.04 | 5.40, 3.08, 1.03 | 4.37, 4.32, 3.33 |
| Zen 3, two side by side, traced | 3.53, 1.85, 1.01 | 5.70, 3.02, 1.13 | 3.90, 3.85, 2.99 |

At 32 streams on the Zen 3 the ledger still rests in 94% of steps. At like costs, one run of code made 4.1 tokens a second with the guards, and 4.6 without.

The rest are single runs on the Zen 3, whose outputs were not compared.

- `744b338`, alone, made 10.0 and 5.9 tokens a second on 1 and 8 chats, and 23.7 and 9.5 on code. Now those are 14.4, 7.6, 23.6 and 13.3, and lone code made 29.5 on a quiet host.
- Off's lone stream made 4.26 in `744b338`, and 4.33 now. So [neither loss](sibling-drafter.md#on-real-processes) shows without busy neighbours.
  Clusters side by side share memory's bandwidth: a step of one row takes 7 ms alone, and 22 as one of twelve. That slows off, and flatters a lone stream's ratio.
- With a fifth machine (`--spares=2`), 8 streams made 8.3 on chat and 12.9 on code. The floor still charged heavily there, for a reason that we have not found.
