# H1213: An optional, odd or unused field of a model gave a raw Python error

State: mended

## How it showed

A fine-tune's padding token lay just past its vocabulary, and the refusal was `IndexError('list index out of range')`.

## Cause

Fields were used as they came, and whatever that raised was printed.

## Fix

`model/gguf/vocabulary.py` gives the tokenizer's fields their types, and does without those that llama.cpp does. A fault in reading a shape names the last fields that were read, so no architecture needs checks of its own. We then put 11 to 17 odd values into each field of the toy's files, and mended what was left.

## Test

`test_a_gguf_field_that_llama_cpp_does_without_changes_nothing` and `test_a_gguf_field_that_cannot_be_used_is_named`, in `tests/model/test_published_files.py`.

## Cost

Bytes in a header that are not UTF-8 are read as U+FFFD.
