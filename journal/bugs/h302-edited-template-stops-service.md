# H302: After an edit of the template, a core's restart stopped the service

State: mended

## How it showed

An independent test of changes to a running cluster found it. Everything got a 503, and the restarted core could outvote a sound gateway.

## Cause

Nodes on the gateway that was given the model read the operator's own files, unchecked.

## Fix

That gateway copies the template, tokenizer and config into its state folder, and links the weights. A node checks all but the tensors as it opens a model, and those as it reads them.

## Test

The first two of `tests/agent/test_kept_files.py`.

## Cost

A copy of the tokenizer, and a hash of it at each node's start.
