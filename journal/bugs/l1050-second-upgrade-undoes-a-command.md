# L1050: A second upgrade let a flag undo a command

State: mended

## How it showed

An independent test of the operator's tools found it. A rolling upgrade was taken back. On 0.5, `relay serve` got a new flag or MODEL, and a command then overruled it. At the next upgrade, with the same command line, the flag undid the command (P245, P255).

## Cause

The flags that 0.5 had been given were noted as old only if the cluster had no note of any flag. But in a rolling upgrade, the later gateways' copies already hold notes of 0.6, and 0.5 passes them on.

## Fix

At every start, the flags of this disk's last start, and the live settings that `relay serve` last chose, are noted as old if they have no note. This release notes a flag as it acts on it, so only 0.5 leaves any.

## Test

`test_nor_does_it_with_notes_from_an_upgrade_that_was_taken_back`.

## Cost

None.
