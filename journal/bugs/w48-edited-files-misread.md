# W48: Four kinds of edited file were misread in silence

State: mended

## How it showed

Found with files that were written by hand. A field that was added to `config.json` lost to the old one below it. A `"false"` in quotes could count as true.
A corpus in Latin-1 lost its accented letters. A profile's setting above its table was dropped. And a byte order mark made a tokenizer, a workload or
a profile unreadable, and began a prompt on standard input.

## Cause

Each reader decoded and parsed in its own way.

## Fix

They share `user_files.py`. Each of the four gets a message that names the file or the field.

## Test

`tests/model/test_user_files.py` and `tests/gateway/test_commands.py`.

## Cost

A model's JSON in UTF-16, or with two values for one field, is refused.
