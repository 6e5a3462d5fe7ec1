"""Keeps the roster and the keys, and exchanges them with the other machines."""
