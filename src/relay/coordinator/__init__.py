"""A gateway's coordinator: it knows the keys, and places its fronts' streams on rings.

`process` starts it. `fronts` takes what fronts send, the `authorizer` checks that, and `rings` runs it, by
the state machines of `relay.placement`.
"""
