"""Speculative decoding: where draft tokens come from, which of them are sent, and how they are verified.

Only the verifier can affect an answer. A bad draft token costs one row of compute, and nothing else.

- `windows` defines the messages, and `verifier` accepts or rejects drafts on the last stage.
- `tree` holds each sequence's draft tree on the first stage, and the budget that all of them share.
- `interface` is what a drafter implements. `distilled` is an EAGLE-style drafter, which `distill` trains (the
  only code that needs PyTorch). `draft_model` drafts with a small model of the same family.
- `ngram`, `ngram_followers` and `history` draft by prompt lookup. They need no weights, and are always on.
"""
