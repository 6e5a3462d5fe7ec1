"""The process around a stage.

`process` owns the sockets and the clock, and gives all that arrives to the `switchboard`. Plans go on to the
`post`, which knows this worker's place, and heartbeats to its `sentry`. Messages go to the `engine`, a thread
on which the `occupant` runs the head, stage or tail of `relay.ring`.
"""
