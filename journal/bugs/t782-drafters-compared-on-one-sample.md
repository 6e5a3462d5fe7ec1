# T782: a short run of `relay distill --url` took the name of a far better drafter

State: mended

## How it showed

An independent test of the operator's tools distilled for half a minute beside a drafter of 52 minutes (P360).

## Cause

With under 21 samples, the two were compared on the first alone. Through a cluster that is the first to finish, and so the most repetitive.

## Fix

Held-out samples are counted from the last, and there are three if there are five in all. Those three are judged even if time is up.

## Test

`test_drafters_are_compared_on_several_samples_and_not_on_the_first`.

## Cost

A run with under 60 samples studies up to three fewer.

It is still a measurement. On that split the two drafters are only 0.02 to 0.06 apart, and in one of two reruns, of up to three tries each, the new one scored higher on its samples.
