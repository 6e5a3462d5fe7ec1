# L311: With a flag of `inf`, every reboot undid `relay config set`

State: mended

## How it showed

An independent test of the operator's tools found it. `--max-queue-s inf`, `relay config set max-queue-s=10` and a reboot gave 1e9.

## Cause

The flag was compared with its stored form, which is cut to 1e9, and so always seemed changed.

## Fix

It is cut before it is compared, under the rule of [L310](l310-old-disk-undoes-commands.md).

## Test

`test_nor_does_a_flag_of_infinity`.

## Cost

None.
