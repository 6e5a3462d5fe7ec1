"""Tool calls and reasoning.

`syntax` says how each model writes them, and `parser` reads them as they stream, with one of the `readers/`.
It is `relay.grammar.calls` that forces them.
"""
