# L871: A shard that no layer reads was not treated as weights

State: mended

## How it showed

A search for the cause of [L830](l830-damaged-first-part-spread.md) elsewhere found it. One shard of a model held only a part of an MTP head. After damage to it, a plain restart of `relay serve` replaced the model on all three gateways with the damaged copy.

A worker also put that whole shard among the files that it hands back to a restored gateway, which takes at most 128 MiB.

## Cause

Both took a file for weights only if some layer reads it.

## Fix

Both ask `File.has_weights`, which counts MTP heads and vision towers too.

## Test

`test_a_damaged_shard_that_no_layer_reads_does_not_spread` and `test_no_weights_are_handed_back_though_no_layer_reads_them`.

## Cost

A restored gateway must find such a shard where it was given, like any other.
