# H3200: Ctrl-C could hang `relay up`, or go unheeded

State: mended. Found by an independent review of the tests that failed by chance.

## How it showed

With the real probe of `/health` in a loop, and a signal at a random moment, 9 of 8,000 signals left the process hung.

## Cause

The handler raised `SystemExit` wherever the main thread was. Inside the `__enter__` of httpcore's lock, that left the lock held, and closing the client then waited for it.
`relay serve` and `relay join` make such calls as they start. By reading, a signal that met a finalizer was lost, since Python drops what is raised there.

## Fix

In a context manager's own two methods the handler sets a timer of 10 ms, and tries again. So does an exit that Python has dropped. None of 8,000 signals then hung.

A flag that every wait checks was the other option. But a start also waits inside libraries, as for a download, and those would no longer end at Ctrl-C.

## Test

`tests/testbed/test_ctrl_c.py`.
