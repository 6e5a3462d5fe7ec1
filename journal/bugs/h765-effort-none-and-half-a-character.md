# H765: A switch for thinking that was off lost, and the client raised for half a character

State: mended

## How it showed

An independent test of the clients found it. `reasoning: {"effort": "none"}` lost to `reasoning_effort: "high"`, and `thinking.budget_tokens: 0` left thinking on (P157).
`relay.client` raised `UnicodeEncodeError` for half a character, which the API takes, and `ValueError` for an infinity (P151, P177).

## Cause

Only the first effort that was given counted as a switch, and one budget was not among the others. The client left its JSON to httpx, which is stricter than the API.

## Fix

In a chat an effort of `none` wins over any other, and that budget counts too. The client encodes the body itself, so the gateway judges it.

## Test

`test_every_servers_switch_for_thinking_reaches_the_template`, and the tests of half a character and of a number that JSON lacks in `tests/gateway/test_client.py`.

## Cost

None.
