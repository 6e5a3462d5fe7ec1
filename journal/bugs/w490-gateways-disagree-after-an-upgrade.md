# W490: A gateway that is upgraded later has other totals than the first

State: open

## How it showed

Found by an independent test of the accounts. One gateway served while the other still ran 0.5. Once both were upgraded, the second billed a finished answer and its resume as two requests, and five forged resumes as 201 tokens for 1,005. `--strict` exited with 0.

## Cause

0.5 stores a page without its marks and its summed lines, but at the page's version. So it never asks for them again, and it passes that copy on.

## Fix

None. Two were weighed, and neither was built. Keeping new books from 0.5 leaves them on one disk. Fetching them afresh at the upgrade may fetch from another gateway of 0.5, or from a copy that is behind. A copy needs a second version, for how far it is whole.

## Test

`tests/known_issues/test_usage.py` is expected to fail.

## Cost

None.
