"""Tenants' limits, their usage, and a record of each request. See docs/tenants.md and journal/usage.md.

- At a front, `api.receipts` follows each request, and reports it to a core.
- At a core, `tabs` has the open requests. `limits` asks whether each may start, and `book` writes them down.
- The gateway's agent shares the same `database`. It copies it to the others, and adds up the `totals`.
"""
