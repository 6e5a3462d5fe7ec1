# W171: A request for a model whose files a gateway lacked could be answered by another

State: mended

## How it showed

By reading.

## Cause

A front heard only of the pools whose files its machine had. With one left, that took requests with no `model`, and any name in Messages.

## Fix

The orders list every model's names. A request for one that is not there gets a 503.

## Test

`test_a_model_whose_files_have_gone_keeps_no_other_from_starting`.

## Cost

None.
