"""Speculative decoding: where draft tokens come from, which of them are sent, and how they are verified.

Only the verifier can affect an answer. A bad draft token costs one row of compute, and nothing else.

- `windows` defines the messages, and `verifier` accepts or rejects drafts on the last stage.
- `tree` holds each sequence's draft tree on the first stage, and the budget that all of them share.
- `ngram`, `ngram_followers` and `history` are prompt lookup, which gives every row its first candidates.
- A drafter (`interface`) replaces those on rows where it is worth running. There are three. `distilled` is
  EAGLE-style, and is trained by `distill`, the only code that needs PyTorch. `retrieval` needs no training.
  `draft_model` runs a small model of the same family.
"""
