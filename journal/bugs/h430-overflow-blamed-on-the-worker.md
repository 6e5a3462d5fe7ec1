# H430: a prompt on which the model overflowed ended its worker, four times

State: mended

## How it showed

The script for H321 still waited a minute after that was mended. Its model, made by hand, overflows on one token, and each run of that prompt made the worker exit as broken.

## Cause

After a non-finite step, a worker runs a row of ones, and takes itself for broken if that fails too. Nothing showed that a sound machine could run that row on this model.

## Fix

A stage runs the row as it loads. If that already fails, its fixed input is a row of zeros, which only a weight that is not finite can spoil.

## Test

`test_nor_does_it_if_the_model_overflows_on_the_fixed_input_too`.

## Cost

One row at each load.
