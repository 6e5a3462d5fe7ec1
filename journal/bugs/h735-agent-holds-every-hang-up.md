# H735: A gateway's agent held every hang-up of the last days in memory

State: mended

## How it showed

The long run for [H331](h331-front-keeps-finished-requests.md) saw an agent grow by 10 MB at each pass over the books. Books of that size showed two causes. Finished choices take 0.23 KB each, which fits that run, and stops near 50 MB. But 100,000 hang-ups took 203 MB, and nothing bounded those.

## Cause

Each total, and each pass, read all the lines of unfinished choices at once. They are kept for four days or so.

## Fix

Requests that nothing resumes or retries are added up one at a time (`accounts/lines.py`). The same 100,000 take under 1 MB, and a pass takes 6 s, where it took 11. The pass that closes a day still holds the names of that day's lines.

Resumes are read in groups, each with the requests that share a prompt and seed with it, by an index of their own. On 200 random books, the totals are those of the earlier reader.

Still held together are one group, the whole replies that got a 503 with their retries, and the lines of a tenant whose day 0.5 has closed. Groups are batched at about one line for every 100 finished choices, since each batch reads all their stubs.

## Test

`tests/gateway/test_large_books.py`.

## Cost

If nearly every request shares its prompt with a resume, a total takes about half as long again. `accounts.sqlite` has a third format, for the index.
