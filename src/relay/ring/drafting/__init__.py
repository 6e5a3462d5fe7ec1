"""Decides which drafts the head sends. Nothing here can change an answer: a bad draft costs a row.

`proposer` is what the head asks for; `budget` and `fixed` answer it. The budget keeps a `tree` of
opinions for each sequence in a `forest`, takes chances from `odds` and from the `drafter`, and sells
each step's rows at an `auction`.
"""
