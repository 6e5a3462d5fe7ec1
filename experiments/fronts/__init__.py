"""What fronts give: `throughput` of one gateway's machine, `faults` as clients see them, and `proxies`."""
