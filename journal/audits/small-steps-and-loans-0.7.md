# Small steps, biased keys, loans and unequal twins, from outside

No token was wrong, no stream was cut, no bill was wrong, and no existing type's bits had changed. The loans broke the floor for a stream that gets no drafts ([F2121](../bugs/f2121-a-loan-that-never-ended.md)),
a stopgap could leave two rings with no partners ([T2122](../bugs/t2122-a-stopgap-grew-into-a-lone-ring.md)), and only start-up heeded large biases ([W2120](../bugs/w2120-biases-were-checked-only-at-start-up.md)).
Those are mended. [Some misses of the floor and of the first token's bound](../bugs/f2123-hard-streams-beside-a-sibling.md) are open.

By someone who wrote none of that code, on five cores of a Xeon (Ice Lake, 2.8 GHz) that was overloaded. So speeds were judged only in virtual time, and no gap's length was judged.

| promise | tried | verdict |
|---|---|---|
| The sampler draws what 0.6's did | 539,774 draws in both releases, with extreme logits and settings, masks, reviews and log-probabilities. 200 answers of the toy and SmolLM2-135M, some under grammars. | Kept |
| Small steps keep every bit | 40 random models of existing types against 0.6, and 30 in `int8` against the code before. Steps of 1 row to 500 or more, on 1 to 5 threads. | Kept |
| Any instruction set gives those bits | The first on VNNI and AVX2, the second on a Zen's tiles and portable code too, and 16 more with the 8-bit cache, biases and gains | Kept |
| Biased keys are exact past a segment | A random Qwen2 folder with a sibling, on shared prompts of 470 to 1,000 tokens: six stages killed and one paused. Simulated, with trees, a partner's pages and a restarted stage's. | Kept: all 69 real answers equalled `relay reference`, and usage what clients were told |
| Biases that are too large are refused | `relay serve`, `model add`, `model replace` and `reference` | Broken by the last, and mended |
| Exact after a fault, with drafts before the step | The 360M and its 135M in `int8`, as twins, under eight streams: four stages killed, two of them at once, and two paused | Kept: all 118 answers, and the usage |
| Twins survive, and form again | 17 simulated runs, each with five crashes, power cuts, drains or returns among eight crowded machines | Every stream was exact. One run ended with no twins, which is mended. Beside a stopgap a further loss cost gaps of up to 54 s, at rows of up to 50 ms. |
| Speculation keeps 0.95 | 33 drawn rings, and a sibling beside hard streams | The rings kept it. Hard streams did not: see above. |

Not checked: real AMX or ARM, a trained model with biases, stopgaps and exchanges on real processes, and 300 real streams. The real faults came before the fixes.

## Changed tests

- `test_overload.py`, `test_long_prompts.py` and `test_seeds.py` only lose their marks of expected failure, so they are stricter.
- `test_draft_trees.py`: a dear drafter now sends one draft before a step, where it sent none. That is the change itself, and the count is still exact. The slow stream's test keeps its case and gains one.
- `test_router.py` gives each ring the speed that the router used to work out. Its assertions are the same.
- `test_cache_dtype.py` expects a refusal or silence, where it expected a warning. `test_kernels.py` gives its several segments biases, and so runs more code.
