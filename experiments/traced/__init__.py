"""Runs the production ring in virtual time on recorded tokens and drafts, to compare policies quickly.

The model is replaced by a recording, so a run takes seconds and does not care how busy the machine is.
Drafts after a wrong one borrow the true path's probabilities, and Python's own time is left out.
"""
