"""Prompt lookup, or n-gram drafting: proposes what followed the same tokens earlier in the text.

`ngram` finds the longest match. Besides the request's own text, it searches its predicted output and its
tenant's `history`.
"""
