"""The ring's protocol and scheduling, as state machines without I/O.

Start with `relay.speculation.windows` and `messages`, and then follow a window round the ring:

1. `first_stage` asks its `scheduler` for a step. The scheduler keeps a `sequence` for each request, and fills
   `scheduling.token_budget` from `scheduling.waiting_queue` and with the drafts of `drafting.speculator`.
   `model_runner` runs the step.
2. Each of the `later_stages` takes batches from its `batch_queue`, and runs the windows that its
   `stage_cache` admits. The rules of fencing and rollback are in `sequence_state`.
3. The last stage verifies the drafts (`relay.speculation.verifier`), and sends verdicts to the first stage.
4. The scheduler commits their tokens. After a reject, the `sequence` opens a new epoch: that is the rollback.

`interface` is what a worker sees of any stage. `single_stage` is a ring of one. `meters` measures what steps
and links cost.
"""
