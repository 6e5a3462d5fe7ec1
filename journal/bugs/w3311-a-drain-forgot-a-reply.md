# W3311: A drain forgot a reply once its client sent a next request

State: mended. Found by an independent test of W3287's fix.

## How it showed

Two slow readers sent a next request after SIGTERM. The front exited, and both were cut and billed in full: 41 tokens of 70.

## Cause

The drain waited for a reply only while it was its connection's latest.

## Fix

It waits until it has once seen each connection with nothing on its way.

## Test

`test_a_reply_is_still_owed_once_its_client_has_sent_the_next_request`.
