# W424: An early GGUF file gets DeepSeek's or Kimi's values for fields that it lacks

State: mended

## How it showed

Found by a review of what the journal admits. Another model with their sizes or tokenizer, converted before GGUF had those fields, would be served with their groups of experts or their rotation. No such model is known.

## Cause

The converter left the fields out, and no tensor implies them.

## Fix

Two models that differ only in those fields give the same file, so it is refused, and the user supplies them in `NAME.fields.json` beside it (`model/gguf/missing_fields.py`). With the published numbers it is the same model as before.

| way to supply them | verdict |
|---|---|
| `gguf-set-metadata`, `gguf-new-metadata` | The first changes only a field that is there. The second adds only a name, a description, a template or a token. |
| `llama-quantize --override-kv` | Not tried. It writes the whole model again, 406 to 622 GB, and needs llama.cpp. |
| A flag | Every command that opens a model would need it, and so would the cluster's spec and its recipes. |
| **A small file beside the model** | Joiners are already sent whatever opening a model reads, and the digest already covers the numbers. |

## Test

`tests/model/test_guesses.py`, and `tests/agent/test_supplied_fields.py`. `tests/agent/test_served.py` has the first start after an upgrade. That went on with its kept copy, which every node then refused. It now names the file to write, and stops unless there is another model to serve.

## Cost

Those who serve such a file write two or three numbers, once.
