"""Prompt lookup, or n-gram drafting: proposes what followed the same tokens earlier in the text.

`ngram` finds the longest match, and `followers` ranks the alternatives when that match is short. Besides the
request's own text, they search its predicted output and its tenant's `history`.
"""
