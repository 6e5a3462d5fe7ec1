"""llama.cpp's grammars, put into the Lark that llguidance enforces, with exactly the same language."""
