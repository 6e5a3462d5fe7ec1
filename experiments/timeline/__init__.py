"""Accounts for each millisecond of a loaded trip, and of the first stage's cycle, on real processes."""
