# W321: A Hub branch changed the weights at a restart, and a template's wrapping went into prompts

State: mended

## How it showed

A review of the journal found it. [W76](w76-restart-changes-the-model.md), [W80](w80-wrapper-in-the-prompt.md) and [D20](d20-cache-without-a-listing.md) each admitted a remainder.

## Cause

A revision was looked up at every start. YAML and TOML were known only by their suffix.

## Fix

A revision is looked up only if it differs from the last start's. A file with a key such as `chat_template:` before its first Jinja tag is refused under any name.

Offline, a cache that cannot say whether the model has a file that Relay reads is refused. It used to be served, with a line that named those files.
Such a cache has the same bytes as a whole download of a model without them, by a library that keeps no listing, so that is refused too. We had called this a bug with no fix, but that held only while P258 promised to serve the second.

## Test

`tests/agent/test_hub_commit.py`, `test_without_the_hub_a_cache_that_may_lack_a_file_is_served_only_as_a_folder`, and `test_a_wrapper_that_cannot_be_read_never_reaches_a_prompt`.

## Cost

A service that names `@main` needs `relay model replace` to follow it.
Such a cache needs one start with the Hub in reach, or its folder as a path.
