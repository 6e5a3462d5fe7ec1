# S1060: `relay keys revoke -` exited 0 for a key on one of grep's lines of context

State: mended

## How it showed

An independent test of the fix of [S1053](s1053-a-prefix-passed-for-part-of-a-key.md) piped in `grep -n -A1 '# acme' keys | tail -1`. The command exited 0, and the cluster's key still worked (P183).

## Cause

Grep ends the prefix of such a line with a hyphen, as in `2-sk-…`. Only a colon was looked for.

## Fix

What follows each hyphen is checked too. Many keys have hyphens, so if the gateway cannot list its keys, only `sk-` and `relay-` are looked for, and the revocation goes ahead.

## Test

`test_nor_does_what_grep_puts_before_a_line_of_context`, and the test after it.

## Cost

Revoking a file's key such as `team-sk-…` works, but exits 1. A word that itself begins `sk-` or `relay-` is not looked up, so a file with such a name can still hide a key of another shape.
