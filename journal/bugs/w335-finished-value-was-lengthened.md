# W335: A value that the model had finished was lengthened until it was valid

State: mended. The request ends with `invalid_output`.

## How it showed

Found by an independent test of the clients. 4 became 49 under `minimum: 10`. A time gained an invented zone, or 500 tokens of zeros.

## Cause

A value counted as finished only if it was valid. Otherwise its end was refused like any token, and replaced by more of it.

## Fix

A state now says if a refused byte ends an invalid number or string (`SPOILED`, in `grammar/states.py`), in JSON and between tags. That is a dead end. So is a time or a duration of over 64 characters.

The rule was later replaced by [one of position](../guided-by-position.md).

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

Such requests fail, where they got a valid answer that was partly invented. The next token depends only on the text, so a value that the guide began fails too if the model ends it early. Under 300 drawn schemas, 127 of the toy's answers fail so. So do 34 of SmolLM2 135M's 100, with the schema in its prompt, nearly all at a pattern or a format.

So the workloads of `relay bench`, the simulator and the audit now use schemas whose values may end anywhere. What guidance still changes is [W422](w422-guidance-replaces-a-value.md).

Seventeen such failures of SmolLM2's, in 50 answers, were read one by one. In each the model closed a string that was not yet valid, so only invented characters could have saved it. In most, the guide had already replaced its beginning: `"This` had become `"#1`.
