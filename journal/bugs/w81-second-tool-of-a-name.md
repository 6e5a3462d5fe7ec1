# W81: A tool that shared its name, and a thought in a user's message, were dropped in silence

State: mended

## How it showed

Found by a tester of the clients. Messages and Responses kept only the last of two tools with one name. A `thinking` block in a user's message never reached the prompt.

## Cause

Tools are kept by name, so that a history's items can add and remove them. Templates show only the assistant's thoughts.

## Fix

Two different tools of one name get a 400, as at Anthropic. Anyone else's thought is text.

## Test

The last two of `tests/gateway/test_histories.py`.

## Cost

A client of 0.4.0 that sent such tools had both in its prompt, and now gets the 400.
