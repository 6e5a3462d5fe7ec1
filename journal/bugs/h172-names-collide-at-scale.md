# H172: In a large cluster a joiner was refused, since its name was taken

State: mended

## How it showed

One run with 700 hollow workers in eight sites did not form.

## Cause

A name had five hexadecimal digits, so about one such cluster in 35 had two alike.

## Fix

New names have eight. A machine that has joined keeps its own.

## Test

`test_the_machines_of_a_large_site_get_distinct_names`.

## Cost

None.
