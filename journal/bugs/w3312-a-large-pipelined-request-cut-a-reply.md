# W3312: A pipelined request of over 32 KiB cut the reply before it

State: mended. Found by an independent test of W3286's fix.

## How it showed

A client sent a request of 40 kB behind a running reply. A whole reply was cut at 63,184 of 224,730 bytes, and billed in full.

## Cause

A pipelined request is not parsed, but its bytes still counted as one request's headers, and passing that limit aborts the connection.

## Fix

They are dropped, and count for nothing. The connection closes after the reply, as it did.

## Test

`test_a_large_pipelined_request_does_not_cut_the_reply_before_it`.
