"""`relay distill`: trains a drafter for a frozen model, on text that the model writes itself.

Start at `recipe`. The `syllabus` draws `scripts`: the model's `chats` with itself, and excerpts of a
`corpus`. `collecting` has a teacher (the `split` model, or a running `cluster`) play them, which gives
`samples`. `training` fits the `network` to `examples` cut from those, by the `loss`. `evaluation` then
measures it. Only here is PyTorch imported.
"""
