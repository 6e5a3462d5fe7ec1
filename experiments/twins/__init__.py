"""Faults under 300 streams on twin rings, in virtual time and on real processes. See journal/twins.md."""
