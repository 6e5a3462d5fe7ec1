"""Structured output: which token may come next, under a schema, a format of tool calls, or a grammar.

- `spec` is what a request carries, and `engines` starts it. `interface` is all that a stage sees of it.
- The *recognizer* follows JSON and tool calls, a byte at a time. `forms` describes them, and `states`,
  `schema` and `calls` read them, within a bound on `work`. `tokens` and `trials` then choose the token,
  where `guards` let them. `quotes` tells a tag's own token from text that spells it.
- `lark` runs llguidance, in helper processes, for Lark, GBNF and regexes.
- `constraint` follows one sequence's grammar on a stage, within its tenant's share of the time.

Gateways import this package, so it must not import Numba.
"""
