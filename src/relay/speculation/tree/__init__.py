"""Decides which draft tokens the first stage sends, and remembers those that are in flight.

Each sequence has one draft tree, made of `nodes`. The `forest` holds them all. For each step the `budget`
sets the terms, `selection` grows the trees best first, and `queries` picks the rows that the drafter should
draft after. Chances come from the drafter and the n-gram index, corrected by `acceptance`.
"""
