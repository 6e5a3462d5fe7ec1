# H8: A drafter that could not be built, or a model that should have been refused, crashed nodes for ever

State: mended. The stage does without such a drafter, and such a model is refused before anything starts.

## How it showed

A new distilled drafter killed a first stage whose disk had no room for the output matrix, and killed it again at each start.
A GGUF tokenizer that Relay cannot rebuild, or an end token beyond the vocabulary, passed `relay serve`'s checks and then crashed its gateway.

## Cause

Only a `CheckpointError` from a draft model was caught, and the drafter's tensors were fetched together with the stage's own.
The checks before a start did not build the tokenizer.

## Fix

Every drafter that is made from a file is built under one guard, which logs any error. It fetches its own tensors there. At a start the stage
then drafts by retrieval, and later it keeps the drafter that it has. The checks build the tokenizer and its table of bytes. An end token
beyond the vocabulary is left out, since the model cannot write it.

## Test

`tests/speculation/test_failing_drafters.py`, and those in `tests/model/test_text.py` of what is refused before anything starts.

## Cost

A start takes up to a few seconds more, for the tokenizer. A drafter that failed is tried again only when its file changes or the layers are loaded again.

## Attempts to break it

Twelve kinds of damage to a folder's small files were tried. A chat template with a syntax error, the model's or that of `--chat-template`,
passed the checks and then crashed the gateway for ever. It is now refused before anything starts.
