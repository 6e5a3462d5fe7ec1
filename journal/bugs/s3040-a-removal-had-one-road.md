# S3040: A removed front was still served by a gateway whose agent hung, or whose disk had no inodes

State: mended. Found by an independent review of 0.7's guards.

## How it showed

Three gateways, and a front that did not stop by itself. After `relay remove --force`, the front was served for as long as was watched through the one
gateway whose agent was paused, or on whose disk not even an empty file could be made: 25 to 28 requests in 30 s.

## Cause

A node learned of removals only from a file, which only its own agent wrote. Keys had been given a second road (S14), and a full disk a fallback (S9), each for its own incident.

## Fix

Removals only grow, so they travel on the links that nodes already have, and a node keeps them in memory (`system/names.py`):

- a coordinator takes them from any agent, with the keys;
- a worker takes them from any coordinator, with the plans, and so also through a forwarder;
- a front takes them from any coordinator, with its heartbeat.

Each link carries a name once. The file is now only what a node starts from, and a failure to write it no longer ends the agent's round.

We kept the empty files that stand for names on a full disk. Without them, a worker that restarts there, and reaches only the removed gateway, would take it.
We did not use the agent's datagram of unsaved files: it holds 200 KB for all files, and does nothing for an agent that hangs.

Settings and the choice of rate limiters still come only from a gateway's own agent.

## Cost

Three fields in the protocol. A coordinator and its agent exchange the removed machines' names once a second.

## Tests

`tests/agent/test_removed_machines.py`, `tests/simulator/test_removals.py`, `tests/gateway/test_hung_agent.py` and `tests/agent/test_watched_files.py`.
