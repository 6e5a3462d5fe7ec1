"""Reads GGUF files: their headers, their shapes and their tokenizers."""
