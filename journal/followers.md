# Drafts with no training: several followers, under the noise

*Followers have been [deleted](heads.md#what-was-deleted-and-what-was-not), since beside [retrieval](retrieval.md) they no longer paid. The code and the experiment are at `0eb620f`.*

**The problem.** A model with no trained drafter has only n-gram lookup in the request's own text. That proposed one token, the one that followed the longest earlier match, and judged its chance by the match's length alone. With only a few streams the ring has room for many drafts, and we had no more to offer it.

**The choice.** Every token that has followed the last token anywhere earlier in the text, a *follower*, is now a candidate (`speculation/prompt_lookup/followers.py`). Each is described by eight features, and a softmax over the followers and "none of these" gives each its chance. The best four join [the draft tree](draft-trees.md). One feature is the token's
Gumbel sampling noise at the next position, which is known in advance. The chances are still corrected by how such drafts have fared on this ring and in this request. A match of 16 tokens or more is simply followed.

This is how often each rank is right, over 48 continuations of fresh code, 300 tokens each (`python -m experiments.followers MODEL`):

| | the longest match | first | second | third | fourth | any of the four |
|---|---|---|---|---|---|---|
| SmolLM2 at temperature 0.8 | 0.526 | 0.534 | 0.074 | 0.030 | 0.015 | **0.65** |
| the toy at 0.9 to 1 | 0.344 | 0.357 | 0.044 | 0.015 | 0.008 | 0.42 |

The gain is in the branches, not in the first choice. Fitted apart, the two models gave nearly the same weights (support 0.92 and 1.10,
noise 0.39 and 0.55, distance -0.17 and -0.18), so one set ships for all models.

**What else was tried**, in a throwaway script with twelve features, on SmolLM2's text:

| | log loss | first | any of four |
|---|---|---|---|
| all twelve, and every token of the text as a candidate | 0.877 | 0.546 | 0.68 |
| the same without the noise | 0.904 | 0.542 | 0.68 |

Tokens that never followed a match add 0.03, but need a count of every token and its noise for every row. We left them out.

**Wrong guesses.** We expected the noise to matter most, since it is what lifts a trained drafter. It is worth 0.004 here: counts
say too little about the logits for the noise to settle a close call. And we hoped that better chances would let n-gram drafts
leave a step before the trained drafter has run. They do not: on the toy's `steady` the ring is as fast with that almost switched off.
