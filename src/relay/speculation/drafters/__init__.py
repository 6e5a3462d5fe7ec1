"""The drafters. A first stage runs one of them, which `relay.worker.loading.load` chooses.

- `distilled` is EAGLE-style: a small network, trained by `relay distill`, that reads the stage's hidden
  states.
- `retrieval` needs no training, and is the default for a model that has no distilled drafter.
- `draft_model` runs a model's own MTP head, or the EAGLE-3 head or small sibling that `--draft-model` names.
"""
