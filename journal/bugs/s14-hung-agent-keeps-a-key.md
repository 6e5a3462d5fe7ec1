# S14: A gateway whose agent hung went on taking a revoked key, or no key

State: mended

## How it showed

One of three agents was stopped with SIGSTOP. `relay keys revoke` exited 0, and that machine's gateway took the key for as long as the agent stayed stopped. After a cluster's first key, it likewise went on serving anyone.

## Cause

A gateway's process learned of keys only from its own agent. But it keeps its lease through any gateway's registrar, so it stays in the cluster without that agent.

## Fix

An agent answers its gateway at least once a second. After 1.5 s of silence `coordinator/keys/access.py` also asks two other gateways' agents, and merges their keys and their demand for one.

## Test

`test_a_gateway_whose_agent_hangs_still_learns_of_keys_and_revocations` in `tests/agent/test_keys.py`.

## Cost

A request on loopback each second, where there was one in five. With five gateways or more, a hung agent and both of those two down still leave the gateway without news.
