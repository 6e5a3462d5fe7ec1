# S1053: `relay keys revoke -` exited 0 for a key that grep or diff had given a prefix

State: mended

## How it showed

An independent test of the operator's tools piped in `grep acme keys more`, `grep -n`, and a line of `git diff`. Each printed "revoked" and exited 0, and the cluster's key still worked (P183).

## Cause

`keys:sk-…`, `3:sk-…` and `-sk-…` could each be a key in some gateway's file, and were revoked as such.

## Fix

It still revokes the word as it is, as in [S302](s302-piped-revocation-left-keys.md). But the command fails and names the line if what follows a colon, or a leading `+` or `-`, is a key or an id of the cluster's, or begins `sk-` or `relay-`.

A key of another shape that is only in a file cannot be told from one with a prefix. As before, standard error then says that it is not among the cluster's.

## Test

`test_what_grep_or_diff_puts_before_a_key_does_not_pass_for_part_of_it` in `tests/gateway/test_piped_keys.py`.

## Cost

Revoking a file's key such as `team:sk-…` works, but exits 1. A word with such a prefix needs the gateway's list of keys.
