"""Which coordinator and which cell each of a front's streams runs on. No I/O: start at `dispatcher`."""
