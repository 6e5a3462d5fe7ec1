"""A front: the HTTP API. It holds each stream's socket, job and tokens.

`server` starts the process, and `app` puts its routes together. A request then goes this way:

1. `http/` lets it in, and `routes` finds its model among the `models/`.
2. A helper process checks its `body/`. One of the `dialects/` makes a `request/` of it, with a `prompt/`.
3. The `request_handler` admits it, and starts its streams through `coordinators`. The state machine in
   `streams/` carries them on when a coordinator is lost.
4. Committed tokens become text and tool calls (`tools/`), and leave as a `reply/`.
"""
