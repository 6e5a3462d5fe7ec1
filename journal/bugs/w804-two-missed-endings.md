# W804: an answer whose ending is missed twice at the same token counts again

State: open

## How it showed

An independent test of the core had every token of an answer, missed its ending twice, and resumed with its `id` each time. It was billed two requests (P113).

## Cause

[W665](w665-two-unread-endings.md) forgives a further missed ending only if the client has got further.

## Fix

None. To the server, these are the same requests as those of a caller who has a finished answer's prompt read again and again at no charge. Any limit on that bills some unlucky client, and a higher one only makes it rarer.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
