# L4: `relay distill --out` overwrote the model, and a worse drafter replaced a better one

State: mended. A command replaces only what the same command made, no drafter is destroyed, and a file is on disk before it is confirmed.

## How it showed

`--out MODEL/model.safetensors` left a drafter where the weights had been. A run of twenty seconds replaced a drafter of twenty minutes, with
no copy. Nothing was synced, so a power cut could have left neither.

## Cause

The command never looked at what was there, and had a writer of its own.

## Fix

`durable.replacing` is now the one writer of whole files. `disk.check_replaceable` refuses, before the work, a file that is not of the command's
own kind; `relay reference` and `relay bench` had the same fault, and use it too. The drafter that is there is measured on the same held-out
text as the new one. The better has the name, and the other gets a number after it. Their labels were not compared, since they may be of
different corpora. A drafter for another split or model gives way, and is kept likewise.

A ring keeps a drafter whose file has been deleted until it restarts, and the command's advice now says so.

## Test

`tests/agent/test_users_files.py`.

## Cost

Numbered copies gather until they are deleted. A damaged drafter must be moved away by hand before distilling to its name.

## Attempts to break it

A data set whose lines have an `id`, `token_ids` and other fields was taken for an earlier reference, and replaced. Now a reference's first
line must have just those two. The model's files, the workload and a better drafter all stayed.
