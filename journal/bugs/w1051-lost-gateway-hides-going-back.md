# W1051: A gateway that was lost hid that the cluster had gone back

State: mended

## How it showed

An independent test of the fix of [W834](w834-spare-undoes-going-back.md) found it. A cluster went back to 0.5 without the gateway that had been upgraded first, and removed that. After the next upgrade, a spare that had been off brought back the model that going back had undone (P291).

## Cause

Going back is told from every gateway's having started again on 0.5. The other gateways' copies already held a note of the lost one's last start, which never moved.

## Fix

Only the gateways that still count are compared. If none of those ever ran 0.5, the removed ones are, or a plain restore would pass for going back.

## Test

`test_a_gateway_that_never_went_back_does_not_count_once_it_is_removed`, and the test after it.

## Cost

A lost gateway must be removed before such a worker returns, since until then it may only be waiting for its own upgrade.
