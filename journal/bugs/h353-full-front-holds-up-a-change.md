# H353: A front on a full disk served a replaced model, and held the command up

State: partly mended

## How it showed

An independent test of the core found it. `relay model replace` and `relay config set` still waited after 70 s.

## Cause

That of [H352](h352-full-disk-misses-orders.md). Besides, the old pool kept its name until files came for which there was no room.

## Fix

A front that cannot save a spec uses one that gives the same tokens. If it has none, it answers 503 for that model until there is room.

## Test

The last of `tests/agent/test_full_disks.py`.

## Cost

Requests that got the replaced model now get a 503.

## Still open

Such a front does not serve the new model until it has room, since its helpers read the tokenizer and the template from the state folder. No fix has been tried. `tests/known_issues/test_changes.py` shows it.
