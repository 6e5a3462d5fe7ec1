# H392: a whole reply that is still being read when its front must exit has no ending

State: open

## How it showed

[W12](w12-drain-slow-reader.md) left it. On Ctrl-C, a client that had read none of a reply of 35 MB got 3.9 MB. HTTP clients raise an error, since that is short of its `Content-Length`, but it has no `committed`.

## Cause

The status and the length have been sent, so no error can take the rest's place. The kernel delivers only what its buffer holds once the process has gone.

## Fix

None is possible for a process that must exit. SIGTERM waits for such a reader for all of `--drain-s`.

## Test

`tests/known_issues/test_unread_replies.py` is expected to fail.

## Cost

None.
