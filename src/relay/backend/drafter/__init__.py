"""The distilled drafter's forward pass, on the first stage. Nothing here can change an answer.

- `network` is the whole pass: from the stage's output, through `attention` and MLPs, to features that stand
  in for the model's final state.
- `correction` adds to those the errors made in like places earlier in the same request. It learns them from
  the last stage's `feedback`.
- `readout` scores tokens under the request's own noise, and `calibration` gives the best their chances.
- `parts` holds the matrices, and `sparse` multiplies by those that are pruned.
- `memory` is what all this keeps in the KV cache's pages, and `scan` how that is read.

`relay.model.drafter` lists the weights. `relay.speculation.distill.network` is the twin that trains them.
"""
