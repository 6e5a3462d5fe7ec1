# W804: an answer whose ending is missed twice at the same token counts again

State: mended

## How it showed

An independent test of the core had every token of an answer, missed its ending twice, and resumed with its `id` each time. It was billed two requests (P113).

## Cause

[W665](w665-two-unread-endings.md) forgives a further missed ending only if the client has got further.

## Fix

A resume that names its answer's `id` need not have got further.

That rule was kept so that no caller could have a finished answer's prompt read again and again at no charge. But one that hangs up before the ending always could ([W382](w382-a-resumes-reading-is-not-billed.md)), so it stopped only honest clients.
Tokens that are sent again beyond the answer's length are still billed, and every resume counts against limits.

With no `id`, nothing says that a further resume of a finished answer is the same client's. It still counts again, as P206 says.

## Test

`test_a_named_answer_whose_ending_is_missed_at_one_token_pays_only_for_repeats_beyond_its_length` in `tests/gateway/test_billing.py`. On a real gateway, an answer and five such resumes count once.

## Cost

None.
