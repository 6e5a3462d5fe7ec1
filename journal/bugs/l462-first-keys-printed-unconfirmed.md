# L462: `serve` printed keys that only its own disk held

State: mended

## How it showed

An independent test of the operator's tools found it by reading. It takes a cluster of several gateways and no keys, whose `serve` is restarted beyond loopback.

## Cause

The first keys are made before anything listens, so no other gateway can confirm them.

## Fix

Among other gateways `serve` makes none, and names `relay keys create`, as a joiner does. Its API demands a key all the same.

## Test

`test_a_gateway_among_others_prints_no_key_that_they_lack`.

## Cost

One more command in that case.
