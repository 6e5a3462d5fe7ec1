# Users' files, and the Hub

**A model's files are read as `transformers` reads them, and the Hub is asked first, for only the files that will be read.** Text is decoded
by one call, as UTF-8 with or without a byte order mark. What cannot be read in just one way gets a message that names the file.

## How we knew

Public bug reports of other servers were tried on 0.4.0, and [W45](bugs/w45-templates-misread.md) to [W48](bugs/w48-edited-files-misread.md) came of them.
Generated variants of five files had shown no misread. All came from files written by hand, as a person would get them wrong.

After the fixes we ran 267 generated variants of eight kinds of file. They showed one more fault: an `eos_token_id` in quotes gave a `TypeError` that named no field.
The hand-written cases again found more: a field given twice, a quoted `"false"`, a template inside a Markdown fence, and a profile's setting above its table.
The variants that change a template's white space do change its prompts. We left that: it is part of the template, in `transformers` too.

## Templates

`transformers` has two loaders, which disagree. Its tokenizer takes the `.jinja` files, or else `tokenizer_config.json`. Its processor, for models that
take images, takes `processor_config.json`, then `chat_template.json`, and only then the `.jinja` files. Relay reads only text, so it follows the tokenizer, and turns
to the processor's files only if that finds no default. This also changes no prompt of a model that had one template.

We depart from it twice. It keeps a file's byte order mark, and saves it on into JSON, so we remove the mark wherever a template came from. And with only
`additional_chat_templates/tool_use.jinja` it fails every chat that has no tools, where we use the settings' default.

Whether a file is JSON is judged by how it begins, and not only by its suffix, since browsers save `chat_template.json.txt`. To try JSON and fall back to Jinja would
be wrong: a JSON file with one slip is valid Jinja.

## Generation config

| question | chosen | the other option, and why not |
|---|---|---|
| No `do_sample` at all | Sample | `transformers` is then greedy. But SmolLM2's file and many others have none, and the APIs' default temperature is 1. |
| `max_new_tokens` | A default, as in `transformers` | As a cap, it would cut an agent's reply that had asked for more. |
| No `generation_config.json` | `config.json`'s fields, where they differ from the library's defaults | Old versions wrote all their defaults there. Taken whole, they would make every such model greedy. |
| A value that is out of range | Named at start-up, and ignored | A refusal would stop published models that were served before. |

## The Hub

| option | a partial cache, online | a whole cache, offline | takes a new commit |
|---|---|---|---|
| The cache first, if it opens (0.4.0) | served with no template | refused, if it lacks any `*.json` | never |
| `snapshot_download` with a fixed list of names | right | refused, if it lacks a file such as `added_tokens.json` that would not be read | yes |
| **The same, in two steps:** the small files, and then the shards and fallbacks that those call for | right | right | yes |

The middle row is from reading the library, and was not built. The library's listing has no timeout, so Relay first asks for `model_info` with one of 10 s. If that
fails, it asks for the cache alone.

`relay serve HuggingFaceTB/SmolLM2-135M-Instruct` answered a chat after these times, in one run each on three cores of a busy machine, with a nearby mirror for the Hub:

| empty cache | whole cache | `@COMMIT` | `HF_HUB_OFFLINE=1` | a Hub that accepts and never answers |
|---|---|---|---|---|
| 12.5 s | 7.3 s | 7.5 s | 7.5 s | 20.6 s |

What is left. A cache that was filled file by file has no listing, so offline nobody can tell a file that was never fetched from one that the model lacks. Relay
insists on `tokenizer_config.json`, which nearly every model has, and names the others ([D20](bugs/d20-cache-without-a-listing.md)). A restart no longer takes a new commit ([W76](bugs/w76-restart-changes-the-model.md)). And the library moves
a branch before it fetches the new commit's files, so after an interrupted update an offline start needs `@COMMIT` of the old one. That is mended: [H543](bugs/h543-interrupted-hub-update.md).

An `OverflowError` under `HF_HUB_ETAG_TIMEOUT=1500000000` was seen once, and did not come again in these runs. A larger value gives it every time, and tests the message.
