# The new models, files as people have them, and `relay plan`

*This was never released. Its code is [in a patch](../unreleased-features.md).*

No stream was wrong or cut, and every bill was exact. Five bugs were found and mended: [S2080](../bugs/s2080-a-file-could-end-gemmas-string.md),
[W2081](../bugs/w2081-early-gemma-4-files-lost-their-first-token.md), [H2082](../bugs/h2082-nvidias-label-was-not-read.md),
[H2083](../bugs/h2083-mistral-small-3-was-refused.md) and [H2084](../bugs/h2084-plan-outgrew-a-small-machine.md).
The tester wrote none of the code. Everything ran on two busy cores of a Xeon Ice Lake, so no bound on time was checked.

## Kept

Eight clients sent growing conversations with shared openings to small random models. Each stream was compared with `relay reference`, and `relay usage` with what the clients were told.

| model | faults | exact streams |
|---|---|---|
| Shared indexers, 24 chosen keys, prompts up to about 900 | Three machines shrink to two and to one, and grow again | 182 of 182 |
| The same, with int8 weights and cache | Twins; two stages killed and one paused; a restart | 52 of 52 |
| Gemma 4's mixture, with a window of 1,024 and prompts of 800 to 1,500 or so | The same. The restart found stored pages | 16 of 16 |

- 40 folders and GGUF files that 0.6 opens keep their digests, and every bit of their logits, as stored and in `q8_0`.
- Of 89 published configs, each of a supported family in a supported type is read. The rest are refused by name.
- Each field of seven GGUF files and four configs was dropped or given a wrong type. One gave Python's words, GLM-5's `context_length`, and is now named.
- Gemma 4's GGUF vocabulary, and five older ones, give llama.cpp's tokens on all its test texts.
- A DSML value whose `string` flag contradicts the schema arrives as flagged under `auto`, and fails a strict or forced call.
- An INT4 scale under 2^-17 moves a weight by at most 2.4e-7. NVFP4 with no label is refused by its tensors.
- `relay plan` gave `relay serve`'s split in three rings. Its KV cache was the same in two, and 0.1% larger from a config that names no type. Two of them joined over IPv6's loopback.

## Left

- `relay plan` took 82 s for GLM-5.2, mostly to pack random weights. It took over 190 s while it computed the timed KV cache; that is now copies of one page. A first run also compiles the kernels.
- If it is interrupted as it loads, some of its random weights stay in the cache until a worker sweeps them.
- Gemma 4's own template closes the turn after a reply that has both text and calls, and opens none for the next past call. Relay opens only the last.
- A SentencePiece GGUF file with no `bos_token_id` now gives its template token 1 as `bos_token`, where 0.6 gave none.

## Not checked

Real CPU quotas, clones and IPv6 between machines; Devstral and Kimi on real processes; Gemma's strings that hold half a mark; SmolLM3's thinking; the speeds of `relay plan`.

## Changed tests

All are as strict as before.

| tests | change |
|---|---|
| `calls.py`, `arguments.py`, `test_guided_calls.py`, `test_whole_values.py`, `test_own_values.py` | Spellings for the two new formats. Older formats get the same values, though `calls.py` no longer escapes a nested one's accents |
| `test_edition.py` | Leaves out Relay's own DeepSeek V3.2 template, so the digest is unchanged. A template is in the fingerprint anyway |
| `test_version.py` | The twelve older formats keep their digest, and each new one has its own |
| `test_accounting.py` | The refusal of a second YaRN moved to `test_published_files.py`. A missing field must now be named |
| `test_checkpoints.py` | The wider limit is for Gemma 4 alone, which is new. NVFP4 replaces INT4 as a refused type |
| `test_text.py` | `bloom` replaces `dbrx`, which is now read |
