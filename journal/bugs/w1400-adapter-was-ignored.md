# W1400: A folder with a LoRA adapter was served as its base model

State: mended

## How it showed

From a trial as a user. SmolLM2's folder, with a PEFT adapter of random numbers in it, gave the base model's answers, and start-up did not name the adapter.

## Cause

Every tensor and field of the files that Relay reads is accounted for, but it never looked at the other files of a folder.

## Fix

A folder or a Hub repository with an adapter's files at its top is refused (`model/adapters.py`), the second before any download. Offline, the cache's listing is asked.
Weights that have the adapter merged look just like its base, so their user says which they are by moving those files out. A GGUF adapter was already refused, for a missing field, and is now called what it is.

A cluster that 0.6 had founded on such a folder went on serving the base: see [W3013](w3013-a-stored-adapter-was-served-as-its-base.md).

## Test

`tests/model/test_guesses.py`, and `test_a_repository_with_an_adapter_is_refused_before_any_download` and the next, in `tests/model/test_hub.py`.

## Cost

A merged model on the Hub that still has its adapter must be downloaded to a folder.
