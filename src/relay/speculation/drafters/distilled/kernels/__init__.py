"""The distilled drafter's forward pass, on the first stage. Nothing here can change an answer.

- `network` is the whole pass: from the stage's output, through `attention` and MLPs, to features that stand
  in for the model's final hidden state, as in EAGLE.
- `correction` adds to those the errors that the drafter made in similar places earlier in the request. It
  learns them from the last stage's feedback.
- `parts` holds the matrices.
- `memory` is the drafter's own KV cache, which lies in the stage's pages, and `scan` reads it.

`relay.speculation.drafters.distilled.file` lists the weights.
`relay.speculation.drafters.distilled.training.network` is the same network in PyTorch.
"""
