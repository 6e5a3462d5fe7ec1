"""Structured output: which token may come next, under a schema, a format of tool calls, or a grammar.

- `spec` is what a request carries.
- `lark` runs llguidance, in helper processes, for Lark, GBNF and regexes.
- `constraint` follows one sequence's grammar on a stage, within its tenant's share of the time.

Gateways import this package, so it must not import Numba.
"""
