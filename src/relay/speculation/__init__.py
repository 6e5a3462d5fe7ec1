"""Speculative decoding: where draft tokens come from, which of them are sent, and how they are verified.

Only the verifier can affect an answer. A bad draft token costs one row of compute, and nothing else.

- `windows` defines the messages, and `verifier` accepts or rejects drafts on the last stage.
- `tree` holds each sequence's draft tree on the first stage, and the budget that all of them share.
- `prompt_lookup` gives every row its first candidates.
- One of the `drafters` replaces those, on rows where it is worth running. All implement `interface`.
"""
