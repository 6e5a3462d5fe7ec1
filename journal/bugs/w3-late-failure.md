# W3: A request that was not streamed, and failed late, was a success to OpenAI's SDK

State: mended. Such a request gets nothing until its end, so a failure is always its status.

## How it showed

After 95 s, a lost ring gave a completion whose `choices` was None. The SDK raised nothing.

## Cause

The gateway had sent a 200 and blank lines, to keep the connection alive. The error was then only a field of the body.

## Fix

The early 200 is gone. Two ways to keep it were weighed, and not built. Breaking the connection after the 200 makes SDKs raise, but
loses the committed prefix. Interim responses keep the status open, but Python's `http.client` takes any but 100 for the final one.

## Test

`test_a_long_reply_that_is_not_streamed_is_exact_and_however_late_it_fails_is_a_503`. It replaces the test that asked for the blank lines.

## Cost

Availability: a client or a proxy whose timeout for silence is shorter than the reply now gives up, visibly. Raise that timeout, or stream.
That breaks P28, and is open as [T18](t18-whole-replies-are-silent.md).

## Attempts to break it

No path sends a status before the reply is whole. The test that replaced the old one fails its request only after a reply as long as the old one has ended, and still compares tokens.
