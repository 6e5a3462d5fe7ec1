"""The process around a stage.

`process` owns the sockets and the clock, and gives all that arrives to the `switchboard`. Plans go on to the
`post`, which knows this worker's place. Messages go to the `engine`, a thread on which the occupant of the
`seat` runs the head, stage or tail of `relay.ring`.
"""
