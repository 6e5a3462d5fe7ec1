"""The gateway: the process that clients talk to.

`server` starts it, and `app` puts its routes together: `api` for clients, and `monitoring` for operators.
Those know the cluster only as `interface` describes it, which `rings` implements over real links.

Behind that is a core with no I/O. `dispatch` keeps each request's `record`, and its `placements` on rings. It
judges the rings by `cluster_health`, `ring_health` and `limping`, and moves streams by `hedging` and
`recovery`.
"""
