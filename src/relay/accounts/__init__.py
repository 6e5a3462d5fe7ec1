"""Tenants' limits, their usage, and a record of each request. See docs/tenants.md and journal/usage.md.

- At a front, `front.reply.receipts` follows each request, and `front.outbox` keeps its report until a
  coordinator has saved it.
- At a coordinator, `open_requests` has those in progress. `limits` asks the `limiter` whether each may start,
  `usage_log` writes them down, and `replicator` takes that to other gateways.
- The gateway's agent shares the same `database`, and keeps a `spare` of it. It keeps each usage log on its
  three `holders`, adds up the `totals`, and names their `gaps`.
"""
