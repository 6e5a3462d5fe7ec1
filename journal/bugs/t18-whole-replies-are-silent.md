# T18: A long reply that is not streamed is not kept alive

State: mended. P28 is restated, and the behaviour is unchanged: a reply that is not streamed is silent until its end. The test that was expected to fail is gone.

## How it showed

Found by the audit. In `no-spare`, requests that were not streamed got no byte for about 30 s, where P28 promises a 200 at 27.5 s and then blank lines.
A client or a proxy with a timeout for silence gives up on such a reply, visibly.

## Cause

[W3](w3-late-failure.md)'s fix. An HTTP status comes before the first byte of the body, and cannot be changed. So a 200 that is sent before the outcome
is known either reports a failure as a success, or has to be spoiled by breaking the connection.

## Fix

None. P28 as it is worded contradicts P25, which has such a request fail with a 503. Other ways to fill the silence were tried with a small server
that sends eight of each filler, and then a 503. Each breaks a common client:

| before the status | httpx 0.29, and OpenAI's and Anthropic's Python SDKs | aiohttp 3.14 | requests 2.34 | curl | Node 20's `fetch` |
|---|---|---|---|---|---|
| `100 Continue` | 503 | 503 | 503 | 503 | **fails: bad response** |
| `102 Processing`, or `103 Early Hints` | 503 | 503 | **takes it for the reply** | 503 | 503 |
| a blank line | **fails** | 503 | **fails** | **fails** | 503 |

The official SDKs for TypeScript use `fetch`. To requests, a 102 is no error, so W3 would be back. Choosing by `User-Agent` would tell nothing of a proxy between.
Go and proxies were not tried, since these results already rule each filler out.

An early 200, followed on failure by the error and a broken connection, was tried too. Every client then reports a failure, but both SDKs raise a bare
connection error, and only curl shows the committed prefix (P3).

## Test

`test_a_long_reply_that_is_not_streamed_is_kept_alive`, in `tests/known_issues/test_silence.py`, is expected to fail. It passes on 0.3.0.
The audit's judge checks it too, so `no-spare` reports P28 as broken.

## Cost

Stream, or make every timeout cover the whole reply.
