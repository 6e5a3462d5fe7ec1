# W370: A file that was added to a model's folder changed its tokens at the next setting

State: mended

## How it showed

An independent test of the operator's tools found it. After `chat_template.jinja` was added, `relay config set kv-disk-gb=3` gave other tokens under an id that promised the same.

## Cause

Nodes opened the operator's whole folder, and only the spec's files were checked.

## Fix

That of [H302](h302-edited-template-stops-service.md): nodes open a folder with the spec's files alone.

## Test

`test_nor_does_a_file_that_is_added_even_after_a_change_of_settings`.

## Cost

None.
