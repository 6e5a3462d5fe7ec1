# L3: A model's folder, or a gateway, could overwrite any file on a joiner

State: mended. A name from outside is checked part by part when it arrives, and its resolved path is checked where it is used.

## How it showed

An index that named the shard `a\n/../../thesis.txt` truncated that file on every machine that joined. A gateway could send such a name too.

## Cause

The pattern for names looked for `..` with `.*`, which stops at a line break. An index could name any path. And a spec's options became
the flags of a joiner's nodes unchecked, so a gateway could also choose their `--kv-cache` or `--tls-dir`.

## Fix

`disk.NAME_PATTERN` says what each part of a name may be, in place of what it may not contain. `disk.inside` is the one way from such a name
to a path, for models' files and for secrets. An index names only files of its own folder. A joiner takes only the fields of
`ServingOptions` from a spec, and those that are paths only as names of the spec's own files.

## Test

`tests/agent/test_model_files.py`: the first four tests.

## Cost

A model whose shards are in a subfolder, or whose path has a control character in its last part, is refused.

## Attempts to break it

Names with `..`, line breaks and absolute paths, names that pass through a joiner's link to its own copy, and options that name paths were
all tried or traced. They held.
