# Speculation on eight machines

**[In the latest runs](#sixteen-zen-4s), 300 chats gained about 1.05 on eight Zen 4s and 1.33 on sixteen. The aims of 1.4 and 2 were missed.** What follows first is of the earlier runs, on Zen 5s.

**At 150 chats a ring, speculation as it is gains about nothing: its guards stop it, while no stage is 75% busy. With [two changes to the price](price-of-a-row.md#why-the-guards-bind), a quiet ring gained 1.27 and 1.30. The aim of 1.4 was not met.
[A later entry](guards-that-lend.md) replaced those changes. On all eight machines, some of which were short of processor time, they gained nothing either.**
With a stage killed under 300 streams, all were exact, and the longest gap was 1.7 s.

**The question.** 300 chats with SmolLM2-1.7B fill 32 cores, so one host cannot say what speculation gains where there is room for drafts.
On eight machines of 8 cores in four cities, what does it gain at 300 streams, and what binds it? With a stage killed under those streams, are all exact, and what is the longest gap?

## The method

Eight virtual machines had 8 cores each of an AMD EPYC (Zen 5, AVX-512 VNNI), `harbourline`'s delays and 1 Gbit/s, through tunnels on their own cores. A ninth, in Sydney, had the gateway and the clients.
Each run began with `relay serve` and `relay join` on empty state folders, at `69515a96`, with `int8` weights and cache. The drafter was SmolLM2-135M-Instruct. Chats asked about a Python function at temperature 0.7, and were timed for 40 s (the first two runs for 60), after 60 s of ramp.

**The model was not the 1.7B,** which was too large to bring to those machines. It was the 360M, padded with zeros to the 1.7B's weights and KV cache by `python -m experiments.siblings.widen`.
So rows cost about the same, in 32 layers for 24, but the text is the 360M's: the KL divergence from it was 0.0001 on one short text. The sibling hit 0.78 of it, as it does of the 1.7B's.
A third of its tokens repeat what followed the same three before. That may flatter n-grams, and the totals.

**The hosts took time from some machines,** more in some runs than in others. *Stolen* is the worst machine's share. So policies were also compared on the four quietest, as one ring with half of the streams and no twin.

## Results

Speeds are tokens a second. Each line is one run, and none is left out. No request failed.

| 300 chats, as twins | median | slowest 1% | total | first token, p99 | drafts a second: sent, accepted | stages' busy shares | stolen |
|---|---|---|---|---|---|---|---|
| off | 2.96 | 2.71 | 863 | 1.01 s | | 40 to 80% | not noted |
| off | 3.02 | 2.97 | 921 | 1.25 | | 45 to 83% | 12% |
| off, other prompts | 2.63 | 1.88 | 773 | **17.5** | | 34 to 81% | 35% |
| off, those, as one ring of eight stages | 2.62 | 2.61 | 785 | 0.91 | | 48 to 68% | 22% |
| **on, as it is** | 3.24 | 3.03 | 1,075 | 0.85 | 284, 175 | 60 to 74% | not noted |
| `fixed:1`, which uses only n-grams | 3.80 | 3.07 | 1,173 | 0.94 | 649, 311 | 62 to 78% | not noted |
| `fixed:2` | 3.71 | 2.73 | 1,173 | 1.07 | 1,130, 438 | 62 to 87% | not noted |
| on, with neither the guard's charge nor the ledger | 1.93 | 1.84 | 682 | 2.08 | 144, 117 | 22 to 94% | not noted; a stage of each ring was far slower |
| on, with room for 1.2 rows | 2.95 | 1.93 | 802 | 1.04 | 65, 53 | 19 to 88% | 30% in one sample |
| on, both changes: the 36 s before a kill | 2.81 | 2.54 | 975 | 1.03 | 312, 218 | 42 to 83% | 12% |
| on, both changes, other prompts | 2.60 | 2.28 | 817 | 2.56 | 139, 107 | 34 to 88% | 37% |

| 150 chats, on the quiet ring | median | slowest 1% | total | first token, p99 | drafts a second: sent, accepted | stages' busy shares, % |
|---|---|---|---|---|---|---|
| off | 3.33 | 3.33 | 499 | 0.68 s | | 71, 80, 59, 86 |
| on, with neither the charge nor the ledger | 3.92 | 3.21 | 660 | 0.75 | 472, 299 | 61, 67, 67, 70 |
| on, both changes | 4.33: **1.30** | 3.59: 1.08 | 729: 1.46 | 0.82 | 527, 321 | 76, 68, 77, 78 |
| off, other prompts; 6% stolen | 3.12 | 3.11 | 466 | 0.90 | | 72, 67, 70, 86 |
| on, both changes, those; 2% stolen | 3.97: **1.27** | 3.21: 1.03 | 678: 1.45 | 0.72 | 411, 258 | 63, 71, 78, 82 |

The code as it is made 1.09 of the off just before it, but that run had a slow machine. Against the quiet ring's off it is 0.97, and its slowest 1% is **0.91**, as virtual time had forecast.
The run before the kill also missed the floor, with 0.93 and **0.86** of the off just before it. Two rings that are not twins were not tried.

## What binds

1. **The guards.** One ring reported `floor` and the other `ledger_rests`, and the mean price was 0.77. One n-gram for each stream did better, for the median and the slowest alike.
   With only the room changed, the ledger still rested, since the second poorest stream's reserve stayed under 0.06 s.
2. **Then the price of the load,** about 0.55, which lets 0.7 drafts go for each token. A step costs 10 ms and a row 0.33 ms. The wire takes 165 ms of a trip, which is 280 ms with speculation off and 324 with it on.
   A pass of the sibling costs 10 ms and 0.18 ms a row. Without the guards it took 27% of the first stage.
3. **The slowest machine.** With 30% stolen, a row took 1.5 ms, which is over four times as long. Perhaps a step waits for whichever thread was stopped; we did not profile it. Such a ring has no room for drafts.

## A stage killed

Both runs had twins, both changes, and SIGKILL for all of Relay on a machine in Perth.

| open streams | longest gap within 5 s | later | failed | the same as in a run with no fault |
|---|---|---|---|---|
| 286: by mistake it came before the ramp had ended | 1.58 s | 1.41 s | 0 | 284; the other two went further than any such run |
| 300 | 1.70 s | 1.67 s | 0 | 298; likewise |

That is over the twins' bound of 1 s, as [T3](bugs/t3-hedges-in-waves.md) expects of such rows. In the second run `relay reference` gave the same 16 tokens around the kill for all 300, or as many as were left.
It also gave the same first 100 tokens for 16 answers of four other runs. Wherever two runs had the same request they agreed: 906,000 tokens of 5,783 answers.

## What else a user meets

Nothing stopped one. A new cluster served 48 s after `relay serve`, with its layers fetched, and became twins by itself. Kernels first took 70 to 115 s to compile. These three [have since been mended](unequal-twins.md):

- **Routing and evening out work against each other.** In four runs one twin read nearly all prompts, and held 167 streams to 133. One of them had 311 moves for 481 requests.
  The router prefers the quicker twin, and `remedies.moves` sends streams back to the slower.
- **A stage whose rows took over four times as long as its twin's kept its streams,** at 1.9 tokens a second beside 3.0. We did not find why it was not taken for a straggler. With 35% stolen there were also gaps of up to 4.4 s.
- **After one machine of eight is lost, three more stand idle** as spares. The median of 300 streams fell from 2.8 to 1.4 in one run, and was 2.0 in the other.

## The second question

The guards now lend to streams, and twins share by speed. Virtual time forecasts 1.25 of off on eight machines, and 1.55 on sixteen, which no single host can check.
What do eight and sixteen machines give, and does the time that hosts take still decide it? Does a lost machine leave all seven at work?

## Which shape

Virtual time, by `experiments/siblings/sustained.py` at a Zen 5's costs: one ring with its share of 300 chats, each one run of 25 s.

| machines | rings and stages | layers with drafts | off | on | over off |
|---|---|---|---|---|---|
| 8 | **two of 4** | 5/7/6/6 | 3.54 | 4.37 | 1.23 |
| 8 | the same | 4/7/7/6 | 3.54 | 3.87 | 1.09 |
| 8 | one of 8 | 1/4/3/4/3/4/3/2 | 3.19 | 3.00 | 0.94 |
| 12 | three of 4 | 5/7/6/6 | 3.84 | 5.43 | 1.41 |
| 15 | three of 5, with a drafting machine | 1/6/6/6/5 | | 6.26 | |
| 16 | **four of 4** | 5/7/6/6 | 4.01 | 6.21 | 1.55 |
| 16 | the same | 4/7/7/6 | 4.01 | 6.41 | 1.60 |
| 16 | two of 8 | 1/4/3/4/3/4/3/2 | 3.55 | 6.04 | 1.70 |

More stages share no more work, and put twice the streams on one drafter. Two rings of eight have the best ratio only since their off is slower. So the defaults stay.
Twelve machines are still two rings and four spares, which keep their pages: `--rings 3` gives up those partners for a quarter more speed. Fewer cities would be quicker still, and were not tried.
**No shape reaches 2.** Halving the price on sixteen machines lost 4%. Off's rows take a fifth of a ring of 75 streams, and each token that drafts add brings 0.4 wasted rows, its share of a prompt and the sibling's passes.

## Sixteen Zen 4s

The method is as above, and **the model is still the 360M, padded to the 1.7B's cost.** But the machines were Zen 4s, whose row took 0.5 to 0.6 ms where a Zen 5's took 0.33. The code was that of `17b44760`, with `--poll`.
Of 22 machines we left out those that had lost most time. A and B are two sets of eight, which ran side by side. Speeds are over 40 s, and no request failed.

| | median | slowest 1% | total | first token's p99, s | most stolen |
|---|---|---|---|---|---|
| A, on | 2.59 | 2.25 | 799 | 1.54 | 9% |
| A, off | 2.48 | 2.22 | 745 | 1.78 | 6% |
| A, on, other prompts | 2.55 | 2.27 | 809 | 1.19 | 4% |
| B, off | 2.14 | 1.54 | 566 | 30.3 | 28% |
| B, on | 2.35 | 2.05 | 712 | 1.71 | 10% |
| sixteen, on | **4.13** | 2.77 | 1,252 | 1.22 | 2% |
| sixteen, off | 3.11 | 2.62 | 898 | 1.73 | 11% |
| sixteen, on, with the guards loosened | 4.00 | 2.29 | 1,206 | 1.38 | 12% |
| sixteen, on, of which seven stood idle ([T1920](bugs/t1920-a-drafting-machine-idles-others.md)) | **2.47** | 1.86 | 715 | 1.99 | 17% |

That is fewer than three runs of each, and off lost more time on sixteen than on did. Seven other runs do not count:

| | median | total |
|---|---|---|
| Before [`--poll`](stolen-time.md), with 42% stolen: off; on | 0.90; 2.03 | 262; 610 |
| With idle loops started by hand, and older kernels: A on; B off | 2.74; 2.37 | 839; 665 |
| With those loops in another session, where they took half of every core: A off; B on | 0.94; 0.78 | 181; 145 |
| B, off: one machine was never started, so one ring served | 2.06 | 611 |

**What binds.** Eight are full: committed rows take half of the slowest stage, and the price is 0.7 to 1. On sixteen it is 0.4 to 0.5, and loosening the guards gained nothing, so rows bind there too.
But in the default run the budget of one ring of four rested throughout, and its streams are the slowest 1%. With speculation off, 242 streams were hedged needlessly.

**Twins.** No run with `--poll` moved a stream. In the second run without it, a twin with two starved machines held 49 streams, and the other 249. No run was long enough to show an exchange of machines.

**A stage killed,** in Perth, after A's second run with speculation. The longest gap was 1.84 s. The other three served as a short ring 19 s later, and had 81 streams after 56 s.
The median was 1.85 for 20 s, then 2.49, and then 2.74.

**Outputs.** `relay reference` gave the same 16 tokens across the kill for the 296 streams that it met, and the same first 100 for four answers of each of seven runs. Wherever two runs had the same request they agreed: 612,000 tokens of 5,244 answers.
