# Gemma 4 and Mistral 3

*This was never released. Its code is [in a patch](unreleased-features.md).*

**Mixtral, Devstral 2 and Gemma 4 are options of the one layer, and none needed a new mixer or a new kind of cache.** Gemma 4's two shapes of head
fit the two pools of pages that windows already had. Its calls are turned into JSON by one small machine, which the parser and the grammar share.
None of the three has met trained weights. Gemma 4 E2B and E4B are refused.

Of 22 current models that were tried as a new user would, Relay refused 12. Mixtral and Gemma 4 were among them.

## Two shapes of head

In Gemma 4 31B a windowed layer has 16 key heads of 256, and every sixth layer has 4 of 512. `Config` had one shape for the whole model.

| option | | |
|---|---|---|
| Pad every head to the widest | No change to the cache, but five layers in six would store and score twice as much | Not built |
| A shape for each layer | Every reader of `head_width` would take a layer, and a page would hold heads of several sizes | Not built |
| The window has its own shape | Windowed layers already had their own pages, tables and rotary table | **Chosen** |

`Config.windowed` is the model as those layers see it, so `head_bytes`, the tiles and the rotary table are the old functions of another `Config`.

The wide layers have no matrix for values, and use the keys' before their norm. We multiply by it twice, and so no kernel knows. That repeats
2.9 million of the 26B's weights in one layer of six, which is 0.5% of a row's products, and 0.4% in the 31B. Their "proportional" rotation has
a whole head's frequencies, of which three quarters are zero. Those get a divisor of 1e20, much as llama.cpp's converter gives them 1e30.

The cap on logits is applied before anything else in the sampler, and in a draft model's readout too, since a draft is right only if it is sampled
from like logits. `tanh` would turn an infinite logit into a plausible one, so the kernel makes a NaN of it, which the guard then catches.

**Why not E2B and E4B.** Each of their layers reads an embedding of the token, and the later layers attend to an earlier layer's keys. A stage
receives only hidden states, and holds only its own layers' keys. Both would have to travel with each row, for models that fit one laptop.

**The cache is planned as if there were no window.** A window of 1,024 is no shorter than the short sequence for which `footprint` leaves room, as with
Gemma 3 27B. So the 31B is planned at 0.9 MB a token, of which 0.8 MB is for windows that a long text gives back. That is the next thing to gain.

## Mistral's YaRN

| | `mscale`, `mscale_all_dim` | gain on queries and on keys | `llama_4_scaling_beta` |
|---|---|---|---|
| Devstral Small 2, Ministral 3 | 1, 1 | None: the two cancel | 0.1 |
| Devstral 2 123B | 1, 0 | The usual `1 + 0.1 ln(factor)` | 0 |
| DeepSeek V3 | 1, 1 | The usual, since its attention multiplies the second back in | |

The same two fields mean opposite things in the first and last rows. GGUF's `yarn_log_multiplier` is all of `mscale_all_dim` for Mistral, and a tenth of it for DeepSeek.
The queries' growth uses the kernels' own `log`. A table would need a row for each stretch of the context, which a hostile file could make 16 million.

## Gemma's calls

Gemma 4 writes `call:f{path:<|"|>a "b"<|"|>,n:1}`: keys are bare, and nothing in a string is escaped. A second recognizer of schemas for that spelling would have been 2,000 lines.
`grammar/calls/notation.py` instead gives, for each byte, the JSON that it adds. The parser streams that to the client, and the grammar feeds it to the usual JSON states.
Only half a closing mark has two readings, and the state keeps both.

Three habits of its template needed care:

- It sorts keys, so the model will too. A `strict` tool's order is not enforced, or its every call would fail.
- It skips a parameter named `description` or `type`, as agents' tools have. Such a tool gets its schema in its description.
- If a reply had text beside its calls, it ends the turn after their results, and opens no other. Relay opens one.

## SmolLM3's calls

Its template lists the tools and asks for tagged JSON, but shows only the text of a past reply. Relay noticed the lost call, and fell back on describing the tools in its own
words. So the second turn had another system message than the first, and no cached prefix. Now the call goes into the reply's text, and the rest is the template's.

With `/no_think`, the trained 3B then finished a loop of three calls through each of OpenAI's chat, Responses and Anthropic's Messages. That was on a ring of four, from the Q8_0 file that
llama.cpp's converter wrote (`python -m experiments.tool_loops --system /no_think --conversations 1`). The file was refused at first, for a field that our own test files lacked.

With `/think` it is less sound. These are greedy replies to one result, for three questions:

| the past call is shown | calls again | answers, but ends its turn inside the thought | other |
|---|---|---|---|
| Without its thought | 2 | 0 | 1 invents the user's next turn |
| After `<think>...</think>` | 1 | 0 | 1 invents a turn, and 1 closes its thought twice and answers |
| The same, with the tags on lines of their own. **Chosen** | 0 | 2 | 1 was still thinking after 64 tokens |

So a loop ends, but its answer may come as reasoning, with no content. Putting the result between `<tool_response>` tags did not help.
This was worse than 0.7, and has been [replaced](wording-a-result.md).

## How near they are

The largest difference in a logprob, on small random checkpoints in float32, as llama.cpp's converter writes them:

| | Relay and `transformers` | Relay and llama.cpp (build 9222) | `transformers` and llama.cpp |
|---|---|---|---|
| Mixtral | 1e-6 | 2e-6 | 1e-6 |
| Devstral 2 | 2e-6 | 2e-6 | 1e-6 |
| Gemma 4's mixture | 3e-6 | 2e-3 | 2e-3 |

llama.cpp looks GELU up in a table of 16-bit floats, which is the likely cause of the last row.

With heads of the published widths, the logits' relative error is 0.2 to 0.3% as stored, 1.2 to 2.1% with `--kv-cache-dtype int8`, and 2.6 to 4.4% with `--quantize int8` as well. The larger figures are Gemma's.

A random Gemma 4 mixture with those heads and both roundings lost a stage of a real ring of four, and its four streams still equalled the reference. The first such run showed little:
with its embedding tied and scaled, a wide random model only repeats its last token. So the simulator's has an output matrix of its own.
