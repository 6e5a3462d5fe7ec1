"""Where drafts come from. Nothing here can change an answer.

- `interface` is all that the ring knows of a drafter, and `tree` holds the drafts in flight and their budget.
- `ngram` drafts by copying, and needs no weights.
- `distilled` is the drafter that `distill` fits to a model. Its forward pass is `relay.backend.drafter`.
  `distill` alone needs PyTorch.
"""
