"""The OpenAI-compatible API: from a request's body to jobs, and from committed tokens to a reply.

A request goes through these in order: `routes`, `uploads` (its bytes), `bodies` (its fields), `orders` (a job
for each choice) and `exchange`, which starts the jobs on the `Cluster`. Their tokens come back through
`transcript` (text, and where it ends), `replies` (JSON) and `outlets` (the connection).
"""
