"""The planner: decides which worker runs which stage. No I/O: views and the time come in, and plans go out.

Start at `planner`. It asks `liveness` who is dead, and edits one `decision` through `repair`, `handover`,
`resizing`, `forming` and `twins`. `sizing` splits the layers, by the `footprint` of each.

What must always hold: a worker is in at most one plan, provided that one decision's plans are committed all
together or not at all. What the planner remembers comes from views alone, never from its own decisions, so a
decision that is not committed leaves no trace.
"""
