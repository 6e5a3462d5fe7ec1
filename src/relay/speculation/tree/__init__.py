"""The draft trees of the first stage: which draft tokens are in flight, and which to send next.

Unlike EAGLE's, a tree is not built and verified in one go. It grows at its leaves in every step, while
verdicts on earlier rows move its root down.

- `nodes` is one sequence's tree, and `forest` holds the trees of all sequences.
- `budget` is where a step starts. It has `selection` send the best candidates of all trees, and `queries`
  pick the rows after which the drafter should propose more.
- `acceptance` calibrates each candidate's probability of being accepted.
- `grammar_guide` keeps a tree within a request's grammar, with `grammar_candidates` and `layout`.
"""
