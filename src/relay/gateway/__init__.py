"""The gateway: the process that clients talk to.

`server` starts it, and `app` puts its routes together: `api` for clients, and `monitoring` for operators.
Those know the cluster only as `interface` describes it, which `rings` implements over real links.

Behind that is `relay.placement`, which has no I/O.
"""
