"""The ring's protocol and scheduling, as state machines without I/O.

Start with `messages`, and then follow a window round:

- the `head` keeps an `sequence` for each request, and fills each step from its `backlog` of committed
  rows and then from `drafting`, as far as its `pace` allows;
- each `stage` queues batches at its `intake`, and runs the windows that their `track` in the `cache` admits;
- the `tail` does the same, and its `judge` answers the head with verdicts.

Each measures itself with a `gauge`. `machine` is the shape that a worker sees.
"""
