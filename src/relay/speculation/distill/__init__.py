"""Fits drafters to a frozen model, on text that the model writes itself. Only here is PyTorch imported."""
