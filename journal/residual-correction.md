# Hindsight

*This tells of the two drafters of commit 9fe4d89, where its scripts run. [One cheaper drafter](cheaper-drafter.md) has replaced them.*

**The problem.** The early head was right 0.758 of the time on fresh text, and we reckoned each 0.01 to be worth 2.5% of a full ring's
speed. More weights were not to be had: the heads were at their limit, and half a layer more must buy 0.03. So we looked for
*information* that the head was not using.

**What we ship.** A ring tells the head, one trip later, exactly how wrong each of its guesses was. The head now keeps those
errors, and adds to each new guess the errors that it made in like places earlier in the same request
(`guess/hindsight.py`). It runs 0.04 of a layer more. Feedback doubles to 256 bytes a row, and the first stage's cache
gains a plane. The late head's MLP went from 128 to 96 to pay for the weights.

## What was tried

Each run began from the heads that we then shipped, and had one core of a busy machine and steps of 4,096 tokens. The score is
*agreement*, the chance of drawing the model's token under the same noise, worked out exactly over 51,200 held-out tokens at
temperatures of 0.88 to 1.02. Their prompts differ from those of the hit rates elsewhere, so compare within this file. The
start was **0.7979**. There is one seed each, and all runs saw the same lessons, so differences of 0.0003 mean little.
A short run from trained weights understates what must be learnt from nothing, such as a table or a second attention.

| added | 500 steps | | added, with agreement as the loss | 1,200 steps |
|---|---|---|---|---|
| nothing | 0.7974 | | nothing | 0.7983 |
| agreement as the loss, not total variation | 0.7981 | | a second attention (0.17 of a layer) | 0.7985 |
| SOAP in place of Muon | 0.7973 | | a third MLP, of 96 (0.19) | 0.7995 |
| 37,000 weights of token table; of bigram table | 0.7974; 0.7974 | | a look-up of earlier *final states* (0.04) | 0.8016 |
| the two rows before, through gains | 0.7977 | | that with SOAP; with less cross-entropy | 0.8018; 0.8020 |
| running means of the final states | 0.7979 | | that at three times the rate, Muon; SOAP | 0.8006; 0.8009 |
| counts of tokens and of followers | 0.7983 | | a look-up of earlier **errors** (0.04), 1,000 steps | 0.8099 |
| attention again, before or after; with no matrices | 0.7973, 0.7974; 0.7974 | | that, keyed by the features alone | **0.8104** |
| final states as more values of the one attention | 0.7979 | | | |

Looking up final states was the only change that moved, and errors were the next thought. Then, at 400 steps:

| kind of hindsight | agreement | | with knobs | agreement |
|---|---|---|---|---|
| plain | 0.8095 | | sharpness and bar set by each guess, and recency | **0.8110** |
| gradients through the stored guesses (and all that follow) | 0.8097 | | keys of 128 | 0.8110 |
| keys of 32, not 64; the features themselves as keys | 0.8090; 0.8082 | | a matrix for queries | 0.8110 |
| two heads of 32; of 64; four of 16 | 0.8096; 0.8101; 0.8091 | | weighing a key by its error's size | 0.8110 |
| more inputs to the key | 0.8101 | | the delta rule; unnormalised, as in kernel LMS | 0.8111; 0.8112 |
| an MLP of 32 afterwards (0.06 of a layer) | 0.8103 | | more inputs, the MLP, and final states too | 0.8118 |
| the look-up of final states too | 0.8097 | | | |
| three rows in ten never guessed after | 0.8078 | | | |

`experiments/guessers/hindsights.py` keeps the main variants; the runs used a draft of it.

## On a ring

A ring does not guess after every row: it spares those whose n-gram is sure. With the real model and heads in virtual time
(`experiments/guessers/on_a_ring.py`, the `steady` made for tuning, 300 streams on `harbourline`), 76% of the written rows ended with
an error stored, 22% were never guessed after, and 2% lost their feedback. Recorded traces assume 100%, so they flatter a little.

| one run each | hit rate, held out | median stream, tokens a second | all streams | a lone stream (10 requests) |
|---|---|---|---|---|
| the heads before | 0.758 | 14.52 | 2,501 | 26.8 |
| with hindsight, as shipped | 0.775 | 14.81 | 2,566 | 28.9 |

That is 2%, where the hit rate alone promised 4%. The head costs more, a ring stores fewer errors, and the late head is a little worse; we have not told these apart.
Of the 0.017, 0.012 came within minutes of adding hindsight, and the rest from half an hour more of training on 12 cores.

## Wrong guesses, and what is left

- We expected the gain to come from a better optimiser or larger tables. Neither moved the score.
- We had concluded that feedback is worth little (0.007). That was true of the final state, but not of its difference from the guess.
- There are no errors for the prompt. Guessing after its last 256 rows, only to learn from them, gave 0.773 against 0.770. It would add
  about 5% to the first stage's work, and delay the first token, so the ring does not.
- We have not measured what trained hindsight gives a real model. Added untrained to SmolLM2's heads, with random keys, it did harm (0.726
  against 0.739). `relay distill` fits it to any model, and heads made without it still load.
