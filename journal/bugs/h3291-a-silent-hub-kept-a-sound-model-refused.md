# H3291: A sound model was refused at an upgrade while the Hub was silent, and stayed so

State: a limit, and mended once the Hub answers. See [the limits](../limits.md#a-cached-model-with-no-listing-and-no-hub).

## How it showed

An independent test of [W3013](w3013-a-stored-adapter-was-served-as-its-base.md)'s fix filled a cache file by file, gave 0.6 its folder by `relay model add`, and upgraded offline. The model got a 503.
`relay model replace` with the same folder brought it back at once.

## Cause

Such a cache has no listing, so it cannot show that the model is whole. That verdict was final until the next start, though the Hub might have been away for a moment.

## Fix

The gateway asks again every 30 s, and takes its refusal back.

## Test

`test_a_refusal_for_want_of_the_hub_ends_when_it_answers` in `tests/agent/test_vetting.py`.

## Cost

An offline gateway keeps trying the Hub until the model is replaced.
