"""Relay beside llama.cpp, on random weights in the shapes of models that need splitting."""
