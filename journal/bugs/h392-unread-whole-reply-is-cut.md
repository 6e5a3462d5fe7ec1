# H392: a whole reply that is still being read when its front must exit has no ending

State: open

## How it showed

[W12](w12-drain-slow-reader.md) left it. On Ctrl-C, a client that had read none of a reply of 35 MB got 3.9 MB. HTTP clients raise an error, since that is short of its `Content-Length`, but it has no `committed`.

## Cause

The status and the length have been sent, so no error can take the rest's place. The kernel delivers only what its buffer holds once the process has gone.

## Fix

None is possible for a process that must exit. SIGTERM waits for such a reader for all of `--drain-s`.

Handing the rest to the kernel was tried again on a bare socket, with the largest `SO_SNDBUF` that a process may ask for. Of 35 MB it then delivered 8.4 MB after the close, where it had delivered 4.3. That is twice `net.core.wmem_max`, so it only moves the edge. It is also less than today's where that setting is small, so it was not kept.
A helper that outlived the front would be ended with its service or container.

## Test

`tests/known_issues/test_unread_replies.py` is expected to fail.

## Cost

None.
