# H375: a small damaged file stopped a machine, with a traceback

State: mended

## How it showed

An independent test of the operator's tools emptied or deleted `identity.json`, or one certificate or key under `tls/`. The machine ended in a traceback, or its worker exited for ever.

## Cause

Each was read with no thought of damage, though nearly all can be made again.

## Fix

A damaged identity counts as a missing one, and a gateway that has lost its own no longer passes for new, which would skip catching up. A joiner fetches its certificate and both authorities' again. A gateway makes new keys for its core, front and registrar. The machine's own key cannot be made again, so one line names the file.

## Test

`test_a_machine_makes_its_damaged_small_files_again_or_names_them`.

## Cost

A joiner that has lost `identity.json` needs a valid token, and then gets its old name.
