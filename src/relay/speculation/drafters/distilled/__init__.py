"""The drafter that `relay distill` fits to a model that ships with no head.

- `file` lists its weights, and reads and writes them.
- `drafter` is the `Drafter`, and `kernels` its forward pass.
- `training` makes one. It is the only code that needs PyTorch.
"""
