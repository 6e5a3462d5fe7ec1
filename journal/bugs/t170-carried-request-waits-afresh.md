# T170: A queued request whose core was lost could wait over 30 s for its 200

State: mended

## How it showed

In the audit, 47 clients heard nothing for 28 to 37 s or more, and proxies give up after 30.

## Cause

The next core counted its 25 s from when it got the request.

## Fix

The front says how long the client has waited.

## Test

`test_a_queued_request_has_its_200_in_time_though_its_core_is_lost`.

## Cost

`--max-queue-s` still counts afresh at the next core. And a request that no core has, as while the only ring changes its model, is silent until one takes it.
