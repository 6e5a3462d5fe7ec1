# W422: Guidance replaces a value that the schema does not allow, and does not say so

State: mended, by [deciding by position](../guided-by-position.md). The sections below tell of the earlier rules, which that replaced.

## How it showed

Found while fixing [W335](w335-finished-value-was-lengthened.md). 450 became 45 under `maximum: 100`, and a file was cut at its `maxLength`.

These are still steered: an unlisted word becomes a listed one, a character that breaks a pattern or a format is replaced, a string with one of those or a `maxLength` under 100 stops at that, and an array stops at its `maxItems`.
So is a value of another type, such as `False` for a boolean, and a wrong number that more wrong text follows, as in `450%` or `[450, null]`.

## Cause

That is how a model that has not followed the schema is brought back to it, in any server.

## Fix

A number that the schema does not allow was on trial already. That trial now goes on past the number's end. If the model goes on with its document, to the next key or the end of its object, it meant that number, and the request ends with `invalid_output`.
If it strays from JSON first, or ends an array short of its `minItems`, it is guided as before (`grammar/schema/scalars.py`).

Free text that would pass its `maxLength` is a dead end. So is a listed string or an array that the model ends too soon by itself ([W720](w720-own-value-was-lengthened.md)).

## What was tried

The numbers' rule was counted for short strings, by letting the toy go on freely wherever the guide closed one. These many of 200 answers would fail:

| the model itself | under the audit's schema | under drawn schemas |
|---|---|---|
| ends a wrong number at a comma or a bracket | 13 | 25 |
| and goes on to a key or a brace (chosen) | 1 | 19 |
| closes a string later than the guide did | 100 | 156 |
| and goes on to a key or a brace | 44 | 82 |

Of 24 plain requests for a title or a line of 40 to 80 characters, SmolLM2 135M would fail 6 and 360M 7, at every retry with temperature 0.
With half of the toy's forced calls failing, Relay would trade this bug for P30. `maxItems` is alike: without one, SmolLM2 135M ran on to `max_tokens` in 13 of 24 lists.

The numbers' rule was then built for every value: an unlisted word, a string or an array past its limit, and a value of another type were read on trial as plain JSON, and were a dead end if the model finished them and went on.
That passed all four cases of the expected failure, and was undone, since half of all plain requests failed. These asked for one field about a support ticket, at temperature 0, and half had the schema in their prompts:

| requests that failed, before and after | SmolLM2 135M | 360M |
|---|---|---|
| Of 24 for one of three labels | 0, 20 | 0, 17 |
| Of 24 for a boolean or an integer | 0, 9 | 0, 4 |
| Of 12 for a title of 30 characters | 0, 7 | 0, 9 |
| Of 12 for three tags at most | 1, 5 | 0, 6 |

Most were of another type, as when the model copies its schema. But 14 of the 48 labels failed for an unlisted word alone, such as `"furious"` for `"negative"` or `"payment_refund"` for `"billing"`. No text tells those from a word that no label stands for.

To fail at every refusal would be to check, and not to guide: that is `tool_choice: auto` without `strict`.

## Test

`tests/gateway/test_own_values.py`, whose properties replaced the lists of slips.

## Cost

A model that has not been told a number's bounds fails where it was given another number.
Of 24 requests for prose of at most 200 to 500 characters, SmolLM2 135M now fails 13, where it failed 7, and 360M 8, where it failed 3. That includes [W760](w760-quote-and-line-break-cut-a-file.md)'s.

A client that wants long text cut can add `"pattern": "^"`. One that wants the model's own short string or nothing can leave the limit out, and check it itself.

`relay bench` cuts a request at its dead end, so about one in seven of its `schemas` is shorter.
