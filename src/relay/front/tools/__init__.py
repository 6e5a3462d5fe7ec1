"""Tool calls and reasoning.

`syntax` says how each model writes them, `parser` reads them as they stream, and `grammars` forces them.
"""
