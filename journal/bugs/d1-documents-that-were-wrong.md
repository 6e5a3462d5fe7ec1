# D1: The documents said what was not so

State: mended. `--drain-s`, the keys that `relay status` under systemd and `distill --url` need, the version in `/openapi.json` and a test that is gone are corrected.

## How it showed

By following them. The toy's hit rates in `docs/drafters.md` were thought old, but measure 0.741 after two layers and 0.625 after three, as it says.
Some promises were narrowed after a failing run (D3). Each has now been restored, or is a known issue in the README.

## Cause

The code changed, and the pages did not.

## Test

None: `tests/docs/` checks only the files, commands and options that a page names.
