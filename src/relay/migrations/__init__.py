"""Brings what an earlier release stored into today's form. No other package names a release.

`folder.migrate` converts a machine's state folder as it starts. Two things cannot be converted then:

- `encrypted`: a worker cannot read its own copy of the roster, so a gateway converts that when it is shown.
- `flags`: which flags of `relay serve` hold is worked out later in the start, with the other gateways' word.
"""
