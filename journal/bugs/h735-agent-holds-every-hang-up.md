# H735: A gateway's agent held every hang-up of the last days in memory

State: partly mended

## How it showed

The long run for [H331](h331-front-keeps-finished-requests.md) saw an agent grow by 10 MB at each pass over the books. Books of that size showed two causes. Finished choices take 0.23 KB each, which fits that run, and stops near 50 MB. But 100,000 hang-ups took 203 MB, and nothing bounded those.

## Cause

Each total, and each pass, read all the lines of unfinished choices at once. They are kept for four days or so.

## Fix

Requests that nothing resumes or retries are added up one at a time (`gateway/accounts/lines.py`). The same 100,000 take under 1 MB, and a pass takes 6 s, where it took 11. The pass that closes a day still holds the names of that day's lines.

Resumes, and the requests with their prompts and seeds, are still held together, since any may take over any other. Splitting those into their own groups was not tried.

## Test

`tests/gateway/test_large_books.py`. Resumes are expected to fail in `tests/known_issues/test_many_resumes.py`.

## Cost

None.
