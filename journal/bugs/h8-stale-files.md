# H8: A file that was deleted from the model's folder stayed on its joiners

State: mended. Each set of files has a folder of its own.

## How it showed

After `generation_config.json` was deleted, joiners still read it. Their fingerprint differed, and no restart helped.

## Cause

Their folder was named for the tensors alone, and only ever added to.

## Fix

It is that of [L5](l5-weights-swept.md): the folder is named for all the files, and those that have not changed are linked into it.

## Test

`test_a_file_that_the_model_loses_goes_from_a_joiner_and_no_other_is_fetched_again`.

## Cost

None.
