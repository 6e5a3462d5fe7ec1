# S4: One record from a spare stopped the cluster when etcd next started afresh

State: mended. A spare's `version_seen` is no longer read.

## How it showed

A spare claimed to have seen version 2**32, and was removed. Later etcd started afresh, and no ring formed.

## Cause

Plans were numbered above whatever any member claimed, up to 2**32 beyond etcd's. An empty etcd then disbelieved the
honest workers that had seen those plans, and they ignored its own as old.

## Fix

A plan is numbered above what the gateways and its own stages have seen. Nodes report only versions of plans, and never
pass on each other's claims.

A liar may become a stage. Any fixed bound on its claim lets it lead the cluster to just beyond that bound, so the bound
rises with the date: 2**32 and the microseconds at which the gateway started. Whatever one gateway was led to write, a
later one believes. Only a lying stage together with a clock that was set back, an empty etcd and a restart of every
gateway defeats that, and restarting the workers mends it.

## Test

`test_what_a_spare_claims_to_have_seen_numbers_no_plan`, and
`test_a_version_that_a_lying_stage_brought_about_is_believed_by_a_later_gateway`.

## Cost

None.

## Attempts to break it

Only read. Nothing was found.
