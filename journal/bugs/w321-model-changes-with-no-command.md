# W321: A Hub branch changed the weights at a restart, and a template's wrapping went into prompts

State: partly mended

## How it showed

A review of the journal found it. [W76](w76-restart-changes-the-model.md), [W80](w80-wrapper-in-the-prompt.md) and [D20](d20-cache-without-a-listing.md) each admitted a remainder.

## Cause

A revision was looked up at every start. YAML and TOML were known only by their suffix.

## Fix

A revision is looked up only if it differs from the last start's. A file with a key such as `chat_template:` before its first Jinja tag is refused under any name.

D20's remainder stays. Offline, a cache that lacks a file cannot be told from a whole download of a model that has none, and those must be served (P258). Start-up names the files, and a chat with no template is refused.

## Test

`tests/agent/test_hub_commit.py`, and `test_a_wrapper_that_cannot_be_read_never_reaches_a_prompt`.

## Cost

A service that names `@main` needs `relay model replace` to follow it.

## Why the rest has no fix

Take two repositories that differ only in that one has `chat_template.jinja`. Download the other whole, with a library that keeps no listing, and of this one every file but that. The two caches have the same files, and differ only in a commit's hash, which cannot be opened. Offline, Relay sees nothing else. P258 says that the first is served, so the second is too. All that can be done is to name the files, as start-up does.
