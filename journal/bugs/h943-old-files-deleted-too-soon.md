# H943: A worker deleted the last model's files while the change could still be given up

State: mended

## How it showed

An independent test of the operator's tools found it. The only worker's disk filled during a change, which was given up. It had no room to fetch the old tokenizer again, so nothing was served (P270).

## Cause

A worker kept only the files of the pool that it was posted to.

## Fix

It deletes nothing until that pool has opened.

## Test

`test_a_worker_keeps_the_last_models_files_until_the_change_has_ended`.

## Cost

A worker needs room for both tokenizers and drafters until then.
