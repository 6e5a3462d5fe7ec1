# H1211: A folder with one GGUF model was refused for what lay beside it

State: mended

## How it showed

GGUF repositories also ship a `config.json` or an importance matrix.

## Cause

A `config.json` meant safetensors, and every other `.gguf` file but a projector counted as a model.

## Fix

A folder means its GGUF model unless it has safetensors too. A file's header says whether it is a model. Heads for drafting and hidden files are passed over, and one level of folders is searched.

## Test

`test_a_folders_one_gguf_model_is_found_among_what_repositories_ship`, in `tests/model/test_published_files.py`.

## Cost

Each file's header is read once more.
