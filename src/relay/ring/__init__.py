"""The ring's protocol and scheduling, as state machines without I/O.

Start with `messages`, and then follow a window round:

- the `first_stage` has a `scheduler`, which keeps a `sequence` for each request and fills each step from its
  `waiting_queue` and then with drafts, as far as the `token_budget` allows; its `model_runner` runs the step;
- each `stage` queues batches at its `intake`, and runs the windows that their `sequence_state` admits;
- the `last_stage` does the same, and its `verifier` answers the first stage with verdicts.

Each measures itself with a `gauge`. `machine` is the shape that a worker sees.
"""
