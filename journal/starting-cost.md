# A request starts only if its starting cost fits

**A request's starting cost, added to its tenant's last minute, must be within 1.05 times the limit.** If not it gets a 429, or a 400 if the cost alone is more than the limit.
So every stream can be paced, and the worst minute below fell from 2.48 times the limit to 1.20. A resume is never refused for its size.

## The problem

We promised both that a limit holds within 1.3 times (P116), and that a tenant with any tokens left may start a request of any size (P215). Both cannot hold ([W521](bugs/w521-long-answers-passed-the-limit.md)).
A request that cost over a quarter of the limit was not even paced, since no pace could have saved its minute.

These are for a greedy tenant with 60,000 tokens a minute, through three cores, over five minutes of virtual time (`sent_by_second` in `tests/gateway/test_tenant_limits.py`). Each cell has the worst minute, and then the mean, over the limit.

| prompt | answers of 4,000 at 90 a second: before | now | answers of 90,000 at 3,000 a second: before | now |
|---|---|---|---|---|
| 1,000 | 1.08, 1.02 | 1.08, 1.02 | 1.20, 1.20 | 1.20, 1.20 |
| 16,000 | 1.27, 1.05 | 1.00, 1.00 | 1.77, 1.06 | 1.20, 1.06 |
| 31,000 | 1.17, 1.05 | 0.58, 0.58 | 2.02, 1.21 | 1.20, 1.05 |
| 45,000 | 1.60, 1.13 | 0.82, 0.82 | 2.25, 1.35 | 1.20, 1.14 |
| 59,000 | 1.05, 1.05 | 1.05, 1.05 | 2.48, 1.31 | 1.20, 0.98 |

The price is in the third row: two prompts of just over half the limit do not fit in one minute, so such a tenant gets 0.58 of it.

## Options

Only the chosen one was built.

| option | verdict |
|---|---|
| Hold the request until it fits | No. That takes up to a minute, and a stream must have its 200 within 25 s. |
| Only a sliding minute, with no savings or debt | No. A tenant could take twice its limit in 61 s, and nothing would make it pay for a large resume. |
| Count only the prompt, and leave output to the pace | No. Streams never slow below a token a second, so a large `n` would pass a small limit. |
| **Prompts and reserved output must fit** | **Yes** |

## Resumes

An answer may outgrow the limit, and a limit may be lowered under it, so its resume must still start. But anyone can call a request a resume. So a resume is judged as any request is, with two differences:

- One that is larger than the limit counts as the whole limit, and so waits for a minute to itself. It is then charged in full, and its tenant waits off the debt. That one minute can pass 1.3, by at most one context, since a resume has one choice. Over time a forger gains nothing.
- While it waits, new requests leave room for it. Without that, a busy tenant's small requests fill each gap first, and waiting is a refusal. The room is given up 5 s after the resume was due back.

The replay that checks a resume by tokens alone counts as that resume's output, and is paced.

## What we had missed

A refund was entered in the minute at its own time, so it outlasted its charge. A large prompt that left the queue after 20 s then hid as many later tokens for 20 s, which would have let two whole limits into one minute.
In the count of what was sent, a refund now leaves with its charge.
