"""An early correction from a middle stage: a rival design that lost. See journal/early-correction.md.

This code is here to be read. It reaches into the head's budget, which has changed since it was measured.
"""

raise SystemExit(
    "experiments/correction runs only at the commit where it was measured:\n"
    "    git worktree add ../relay-correction 7713070 && cd ../relay-correction && make setup"
)
