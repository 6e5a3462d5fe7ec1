# W660: An answer counted twice if it was resumed under the id of a failed resume

State: mended

## How it showed

Found by an independent test of the accounts. A resume with no id failed before its first new token, and its error's `committed` was sent back as it was.

## Cause

That resume had been given a new id, and with no token it had joined no answer. The next could follow only attempts with that id.

## Fix

An id binds a resume only if it is that of a known first attempt. With any other, attempts with that id come first, and then it is matched by its tokens.

## Test

`test_the_id_of_a_resume_that_came_to_nothing_leads_to_its_answer` in `tests/gateway/test_billing.py`.

## Cost

If a first attempt's line is lost, its resume may be taken for an identical request's.
