# H170: A front that started before its gateways had caught up exited for good

State: mended

## How it showed

In the audit, after a power cut of every machine: "this takes a worker's certificate". The clients' URL stayed down.

## Cause

While it waits for a spec, a machine shows the gateways its sealed copy of the roster. A front has none, and took the refusal for its removal.

## Fix

A front only waits.

## Test

`test_a_front_that_is_back_before_its_gateways_waits_for_them`.

## Cost

None.
