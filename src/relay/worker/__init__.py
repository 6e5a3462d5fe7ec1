"""The worker: the process around a stage.

`process` owns the sockets and the clock, and gives all that arrives to the `dispatcher`. Plans go on to
`assignment`, which knows this worker's stage, and heartbeats to its `failure_detector`. Messages go to the
`engine`, a thread on which the `stage_runner` runs the first, a middle or the last stage of `relay.ring`.
`loading` loads that stage's layers and drafter.
"""
