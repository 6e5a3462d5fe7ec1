# H392: a whole reply that was still being read when its front had to exit had no ending

State: mended

## How it showed

[W12](w12-drain-slow-reader.md) left it. On Ctrl-C, a client that had read none of a reply of 35 MB got 3.9 MB. HTTP clients raise an error, since that is short of its `Content-Length`, but it had no `committed`.

## Cause

The status and the length have been sent, so no error can take the rest's place. The kernel delivers only what its buffer holds once the process has gone.

## Fix

The rest is encrypted if need be, and given with the socket to a `cat` that outlives the front. This file once said that no fix was possible: [the decision](../what-has-been-sent.md) has the attempts.

A supervisor that kills all of a service's processes kills that one too. The client then sees a broken connection, as before. It takes a reader that has outlasted the drain's ten minutes, or a SIGINT to a container.

## Test

`test_a_whole_reply_that_is_unread_when_its_front_must_exit_still_has_an_ending` in `tests/gateway/test_slow_readers.py`.

## Cost

After Ctrl-C a `cat` may stay until its client has read all, or has read nothing for two minutes.
