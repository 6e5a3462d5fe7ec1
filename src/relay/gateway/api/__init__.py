"""The HTTP API: from a request's body to jobs, and from committed tokens to a reply.

A request goes through these in order: `routes`, then `intake`, which hands its bytes to one of the `helpers`.
There its dialect (`dialects/`) and `parsing` make an `Order`; a chat's prompt comes from `conversation`. An
`exchange` takes the order through `admission` to the `Cluster`. Tokens come back through `choice` (text,
`tools/`, and where it ends), the dialect's reply (JSON), `writers` and the `outbox`.
"""
