# W12: SIGTERM cut a slow reader's reply with no error

State: mended. The drain waits for replies. When its time is up, a stream that lags ends with `shutdown` and what it was sent.

## How it showed

A client that read 500 KB a second lost its connection 5 s after the ring had finished, whatever `--drain-s` was.

## Cause

The drain waited for the rings' streams, and then gave unsent bytes 5 s. An error would have waited behind those bytes too.

## Fix

The drain waits until each reply that was open at the signal has reached the kernel. A stream notes its choices' state once in each 64 KiB of
backlog. When time is up it goes back to the first such place that has not been sent, and ends there. The kernel is given only 256 KiB of
unsent bytes until then, which leaves it room to take the ending and deliver it after the process has gone.

A whole reply that is still being read when time is up has had its 200. It falls short of its `Content-Length`, at which clients raise.

## Test

`tests/gateway/test_drain.py`.

## Cost

A slow reader can keep a gateway for all of `--drain-s`. More of its backlog counts against its tenant's share.

## Attempts to break it

A stream was rewound to a place among its prompt's scores. It ended with `shutdown`, but resuming repeated those scores: see [W11](w11-resume-joins.md).

**Broken, and mended.** A tester of the fixes saw by reading that Responses' `response.failed` still held the output that a drain had dropped. It is now rewound with
`committed` (`test_a_drain_takes_what_a_slow_reader_was_not_sent_out_of_a_failed_response_too`).
