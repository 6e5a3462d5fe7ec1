# W303: Each resumed choice counted the request and its prompt again

State: mended.

## How it showed

An independent test of the accounts resumed the four choices of a broken request one by one, as the documents say. It was billed 4 requests and 2,000 prompt tokens, for 1 and 500.

## Cause

The request and the prompt went with whichever choice was numbered 0, and a resumed choice always is.

## Fix

A resume belongs to the answer whose choice it takes over, even one that had no token. An answer counts one request, and each prompt once.

## Test

`test_choices_that_are_resumed_one_by_one_share_their_request_and_prompt` in `tests/gateway/test_billing.py`.

## Cost

None.
