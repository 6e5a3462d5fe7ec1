# H48: Requests that the vendors' schemas allow were refused

State: mended.

## How it showed

`top_p: 0`, `verbosity: low`, Messages' `max_tokens: 0`, a plain-text `document`, a chat's custom tool and other servers' switches for thinking each got a 400.
Vercel's SDK got one on its second turn that did not say what to set. Replies lacked three fields of OpenAI's schema.

## Cause

Fields were added as clients were met, and nothing compared them with the schemas.

## Fix

One table says what becomes of each field. See [the decision](../fields-and-histories.md).

## Test

`tests/gateway/test_sdk_types.py` sends every field of the two packages' request types. `tests/gateway/test_valid_requests.py` has what they do.

## Cost

Some requests that were refused are now served without a thing that they asked for, such as `verbosity`. The header names it.
