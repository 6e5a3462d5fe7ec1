# W381: A resume with no id can be taken for an abandoned twin's

State: partly mended

## How it showed

From a review of the accounts' design. One request is abandoned at 30 tokens. Its twin is finished unread, at 100, and resumed. They were billed 200 tokens, for 130.

## Cause

The two have the same marks, and a resume takes a broken attempt before a finished one.

## Fix

A reply's `id` is its answer's serial. A resume may name it, and its reply then has the same. An error's `committed` has it, and Relay's client sends it. Such a resume takes over only an attempt of that answer, and its marks must still agree.

With no id there is no fix. The lines are just those of a client that resumed the first and read the second, which owes 200. Either way the requests and prompts are right, and no token is billed that was not sent.

## Test

`test_a_resume_that_names_its_answer_joins_that_one_among_its_twins` in `tests/gateway/test_billing.py`, and its random histories in which every resume has an id: 19 of those 20 failed before.
The case with no id is expected to fail in `tests/known_issues/test_usage.py`.

## Cost

25 bytes for each such resume's line. Two replies can now have one `id`.
