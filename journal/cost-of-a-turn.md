# A turn should cost the gateway what is new in it

**Conclusion.** A prompt is cut where its tokenizer is sure to cut it, and each tenant's pieces are cached in memory that the helper processes share. A helper's work for 800 new tokens on 110,000
is now 20 to 43 ms, where tokenizing afresh made it 104 to 230. **The target of 50 ms for the whole gateway is missed:** it takes about 70 to 80 with 200 messages of tool calls.

**The problem.** A coding agent sends some 100,000 tokens a turn, of which 96% are old. Tokenizing them was most of a gateway's work, and took so much memory that the helper was often replaced afterwards.

## Where a text may be cut

| option | exact? | |
|---|---|---|
| Cache each message's tokens | No | A template joins messages with plain text, which merges with theirs. It also rewrites old turns. |
| Tokenize again from a few tokens before the old end | Not provably | A merge or a pattern can reach back any distance. |
| **At added tokens that no other can overlap** | Yes | The library cuts there first, and treats each stretch alone. |
| **Between a letter and a space, under GPT-2's pattern** | Yes | No match spans that place, or looks across it. The toy's template has no added token, so it needs this. |

A mark goes into the pieces on both its sides. That takes care of tokens that strip their neighbours' spaces, and of a `Metaspace` that treats only the text's start specially.
The property test in `tests/gateway/test_prompt_encoder.py` draws overlapping added tokens over each kind of tokenizer. It found one wrong guess: a post-processor that repeats the text does so even when no special tokens are asked for. Such a tokenizer is never cut.

## Where the pieces are kept

A cache in each helper would be cold for any turn that another helper takes, and would die with it. One in the event loop would have to be sent to the helper. So it is a circular log in shared memory.
A helper may be killed while it writes, so there is no lock: each entry has a hash of its key and contents, and any race is a miss. The key includes the tenant, so no tenant's timing shows what another has sent.

## What each step gained

One helper's time for a later turn, in ms, in a loop on a shared machine. The tokenizer is SmolLM2's, with about 240 messages and 110,000 to 130,000 tokens.

| | its own template, no tools | with tools | GLM-4.6's | gpt-oss's |
|---|---|---|---|---|
| A first turn: nothing cached, and the template compiled | 137 to 201 | 130 to 169 | 181 to 228 | 177 to 221 |
| Cached pieces | 27 to 29 | 40 to 42 | 54 to 59 | 55 to 58 |
| The sandbox remembers its answers and its literals | 26 to 33 | 31 to 33 | 33 to 35 | 36 to 38 |
| Messages skip the rules for fields, and SHA-256 for BLAKE2 | 26 to 31 | 32 to 33 | 33 to 37 | 39 to 43 |

The last row gained nothing that showed through the noise. Single turns of 275 and 389 ms went away once the heap was frozen, as a helper's is. On the event loop, a prompt's page keys went from 8.7 to 4.0 ms.

## The rules in 0.7

[The manual](../docs/architecture.md#choosing-a-ring) has what a user needs. These are the finer points.

A prompt is cut into pieces where its tokenizer is sure to cut it: at the template's control tokens, and between words under GPT-2's pattern. Each tenant's pieces are cached, so only new ones are tokenized,
and the tokens are exactly those of the whole text. A text with no such place, such as a plain completion under SentencePiece, is tokenized whole. The body is still parsed, and the template rendered, in full.

The cache grows to 1,024 contexts' tokens or 512 MiB, whichever is less, and a tenth more for its index. It is only in memory. Tenants share its room, but never a piece.

## What is left

`python -m experiments.conversations.gateway_cost tests/gateway/real_templates/GLM-4.6.jinja` times a real gateway with its helpers: 68 to 80 ms a turn on a busy machine, of which about 50 are the helper's.
Beside two loaded clusters it gave 64 to 174. Those turns took up to 3 s, so the idle time that is subtracted was larger than the figure. It cannot time the old code, whose helpers exit and take their clocks with them.

The profile is flat. The helper renders the template twice, once to learn that it drops nothing (43%), joins the pieces (15%) and validates the body (12%). The loop sends the whole prompt to its ring as datagrams, and hashes its pages.
A template is a program over the whole conversation, so rendering only its end cannot be shown to be exact. Passing tokens as an array, and sending a ring only those that it lacks, would save the most that is safe.
