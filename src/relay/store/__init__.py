"""The store behind a stage's prefix cache: its disk, and the machine that would replace it. No I/O.

A page is exact, and is named by its tenant and its text. So any copy is as good as the original, an old one
can do no harm, and one that is missing is computed again. No token depends on anything here.

Start at `page_store`. `outlets` says which pages are worth keeping, and how fast they may leave. `files` is
what the disk holds, `loads` reads it back, and `copies` supplies the stage's twin or spare.
"""
