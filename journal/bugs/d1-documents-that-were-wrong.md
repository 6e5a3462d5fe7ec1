# D1: The documents said what was not so

State: partly mended. `--drain-s`, the key that `relay status` needs under systemd, the version in `/openapi.json` and a test that is gone are corrected.

## How it showed

By following them. Still open: `docs/drafters.md` gives an old hit rate for the toy after another split, and does not say which key `distill --url` wants.
Some promises were narrowed after a failing run (D3). Those of W2, W3, W11, H9, L1 and T4 are restored, or are known issues; the rest wait for T1, T2 and H10.

## Cause

The code changed, and the pages did not.

## Test

None: `tests/docs/` checks only the files, commands and options that a page names.
