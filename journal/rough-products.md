# Rough products for drafters

**With AVX2, a drafter's products are summed in 16 bits, from more coarsely rounded inputs. The 135M's pass over 16 rows took 0.54 of the time, for half a point of its hit rate.**
Queries, keys and values have since been made exact again, which should add under a tenth.
The served model's products keep their bits. They gained 7 to 20% with AVX2, from a wider tile whose sums stay in registers. Other processors are unchanged.

**The problem.** On a Zen 3, a row of the 135M cost 0.7 of a row of a stage of the 1.7B, though it has 0.32 of the weights. AVX2's byte multiply adds pairs in 16 bits.
Weights of four bits can be summed like that for a whole block. Those of eight overflow at once, so each word needed a change of sign and a widening: four instructions, and not two.

## The options

Hit rates are of the first choice, along the 1.7B's answers to the 64 questions for tuning. Differences of 0.003 are noise.

| the 135M's products | chat | code | |
|---|---|---|---|
| Q8_0, exact | 0.664 | 0.850 | |
| Layers in float16 | 0.665 | 0.851 | So rounding inputs to eight bits costs nothing. |
| Layers in Q4_0 | 0.598 | 0.809 | So small a model cannot spare the bits. |
| Layers in Q4_1 | 0.616 | 0.794 | |
| Layers in Q5_0 | 0.648 | 0.838 | Its tile is slower than the rough one. |
| Only the feed-forwards in Q4_1 | 0.658 | 0.836 | |
| Inputs of seven bits, summed exactly | 0.661 | 0.851 | |
| Those, summed in 16 bits and left to wrap round | 0.588 | 0.830 | |
| Inputs scaled so that no sum can overflow | 0.662 | 0.847 | |
| **That, with queries, keys and values exact** | 0.659 | 0.848 | |

- **Leaving overflow to chance was a wrong guess.** For independent numbers it lies seven standard deviations away. But attention's output is aligned with its matrix, and that product alone lost all seven points.
- So each block's scale keeps its inputs within 63, and the magnitudes of each 16 that share a sum within 247. A sum starts from minus the levels' offset and may wrap on the way, but its true value always fits.
- A random model drafting for itself agreed in 0.95 of 400 tokens with exact products, and 0.87 with rough ones. Exact queries, keys and values brought back 0.94. They are 13% of the 135M's weights.

## Tiles

A *unit* is 32 inputs by 8 outputs of one row: 20 instructions of arithmetic at the least. These are nanoseconds a unit on one core of a Zen 3 at 3.2 GHz, for 4 rows and for 16, with the variants taking turns.

| | Q4_K | Q6_K | Q8_0 | Q8_0, rough |
|---|---|---|---|---|
| Before: 2 rows by 16 outputs | 3.89, 3.08 | 6.27, 4.37 | 5.81, 5.74 | |
| Sums pinned to registers | 3.46, 2.95 | 6.10, 3.91 | 4.88, 4.85 | 3.55, 2.85 |
| **Those, 4 rows by 16** | 3.44, 2.87 | 6.10, 3.78 | 4.91, 4.59 | 3.70, 2.78 |
| 2 rows by 32 | 3.68, 2.84 | 6.22, 3.80 | | 3.96, 2.85 |
| Eight bits as two fours | | | 5.53, 5.30 | |

LLVM had regrouped each chain of additions into a tree, and spilled its terms: 62 instructions a unit for Q8_0, where there are now 46. Broadcasting inputs as floats changed nothing, and Q6_K's last two lines have it.

**The roofline.** The core does two multiplications and two additions in 0.34 ns, or 0.40 with two loads. So a unit needs 1.7 to 2.0 ns, and 16 rows of Q4_K reach 60 to 70% of that.

## A whole pass

| two threads of the Zen 3, two runs, ms | 1 row | 3 | 6 | 16 |
|---|---|---|---|---|
| before | 6.4, 6.2 | 8.9, 8.2 | 16.6, 12.7 | 33.5, 35.0 |
| every product rough | 6.4, 7.2 | 8.7, 7.7 | 8.8, 11.1 | 18.1, 18.9 |

Up to three rows, a pass is bound by reading its 135 MB. Its 30 layers are one call from Python, and its readout is already over a shortlist. Python takes 0.3 to 0.8 ms of it.

Sharing norms, rounding and the storing of keys among threads from 8,192 floats, and not 65,536, gave 0.72 to 1.25 of the speed on a Zen 5, with no pattern. We left it. The second line above was measured with it.
