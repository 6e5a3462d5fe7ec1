"""What each ring is doing, what it can take, and where each stream runs. No I/O.

`states` is the policy, as two tables, and `timing` holds every time that it depends on. `monitor` keeps each
ring in its state, from the ring's answers, from `pings`, and from what `stragglers` finds.

Start at `placer`. It keeps each request's `record` and its `placements`. A new request waits in `admission`
until a ring can serve it well, and the `router` says which, after an `inquiry` to the rings that come first
in its `affinity`. One that has begun is moved only by `remedies`.

What must always hold: lateness that load explains starts no work.
"""
