# S30: Weights that no layer reads reached a front

State: mended

## How it showed

By reading the registrar. A front of a model with an MTP head fetched that head, and likewise any vision tower that shared a file with the layers.

## Cause

A piece of a file was either a layer's tensor, or something that every machine needs. Workers do need the head, so it was of the second kind.

## Fix

The spec lists each range of a model's file that is neither a layer's nor a header. A front's spec has no piece there, and the registrar sends a front only the pieces of its own spec.

## Test

`test_a_front_is_offered_no_weights_of_a_head_and_still_opens_the_model`, in `tests/agent/test_model_files.py`.

## Cost

Such a model's files are described anew, so its joiners may fetch them once more after the upgrade. Only `relay serve` writes a spec, so upgrade that machine before adding a front.
