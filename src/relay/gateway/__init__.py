"""The gateway, which is two kinds of process. A *front* talks to clients, and a *core* to the rings.

`server` starts a front, and `app` puts its routes together: `api` for clients, and `monitoring` for
operators. It holds each stream's socket, job and tokens, and reaches the cluster through `cores`.

`core` starts a core. `fronts` takes what fronts send, once `desk` has checked it, to `rings`.

Between the two is `protocol`, and behind `rings` is `relay.placement`. Neither has I/O.
"""
