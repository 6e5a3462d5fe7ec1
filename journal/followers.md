# Drafts with no training: several followers, under the noise

**The problem.** A model that nobody has distilled has only the n-gram index, which named one token: what followed the
longest earlier match. Its chance came from the match's length alone. With a few streams rows are cheap, and there was nothing
to spend them on.

**The choice.** Every token that has followed the path's last token is now a candidate (`speculation/ngram_followers.py`). A softmax
over eight numbers, and over "none of these", gives each its chance, and the best four go to the draft tree. One of the numbers
is the token's Gumbel noise at the next position, which is known in advance. The ring's and the request's own record still
correct the result, as they did before. A match of 16 tokens or more is simply followed.

How often each rank is right, over 48 continuations of fresh code, 300 tokens each (`python -m experiments.followers MODEL`):

| | the longest match | first | second | third | fourth | any of the four |
|---|---|---|---|---|---|---|
| SmolLM2 at temperature 0.8 | 0.526 | 0.534 | 0.074 | 0.030 | 0.015 | **0.65** |
| the toy at 0.9 to 1 | 0.344 | 0.357 | 0.044 | 0.015 | 0.008 | 0.42 |

The gain is in the branches, not in the first choice. Fitted apart, the two models gave nearly the same weights (support 0.92 and 1.10,
noise 0.39 and 0.55, distance -0.17 and -0.18), so one set ships for all models.

**What else was tried**, in a throwaway script with twelve numbers, on SmolLM2's text:

| | log loss | first | any of four |
|---|---|---|---|
| all twelve, and every token of the text as a candidate | 0.877 | 0.546 | 0.68 |
| the same without the noise | 0.904 | 0.542 | 0.68 |

Tokens that never followed a match add 0.03, but need a count of every token and its noise for every row. We left them out.

**Wrong guesses.** We expected the noise to matter most, since it is what lifts a trained drafter. It is worth 0.004 here: counts
say too little about the logits for the noise to settle a close call. And we hoped that better chances would let n-gram drafts
leave a step before the trained drafter has looked. They do not: on the toy's `steady` the ring is as fast with that almost switched off.
