# W8: A Hub id with `:Q8_0` could serve another model of the repository

State: mended. Several matches are refused, and a folder's shards are those that its index names.

## How it showed

With `Big-draft-Q8_0.gguf` beside `Big-Q8_0-00001-of-00002.gguf`, the draft was served. With an MTP head there, the model could not
be opened. Shards named `layers-0.safetensors` were never fetched.

## Cause

Files were chosen by guessing at their names: the shortest, or `model*.safetensors`.

## Fix

The matching GGUF files are grouped into models, by folder and name. Heads, which llama.cpp's converter names with a prefix, are
set aside for a model and preferred for a drafter. If more than one is left, the refusal lists them. For a folder the small files come
first, and then the shards in the index.

## Test

`tests/model/test_hub.py`.

## Cost

One more question to the Hub for a model in shards. All the matching GGUF files are still fetched before a refusal.

## Attempts to break it

The choice among heads, parts and several models was read against the earlier one. Nothing was found.
