"""Where drafts come from. Nothing here can change an answer.

- `interface` and `ngram` are what the ring sees: the two heads' protocols, and the n-gram index.
- `heads` is the file of weights, and `shape` the sizes that serving and training agree on.
- `early` is the first stage's head, built from `parts`, `attention` and `hindsight`.
  `memory`, `plane` and `scan` are what it keeps in the stage's cache, and how that is read.
- `late` is the last stage's head, which also sends the early one its feedback.
- `chooser` and `shortlist` turn either head's features into drafts and their chances.
- `distill` fits heads to a model, and alone needs PyTorch.
"""
