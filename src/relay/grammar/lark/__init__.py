"""Lark grammars and regexes, by way of llguidance. A stage runs them in the helper processes of a `pool`."""
