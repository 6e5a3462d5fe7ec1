# H329: an overload of the gateways' agents feeds itself

State: open

## How it showed

With 700 [hollow workers](../hollow-workers.md) on a full host, losing a gateway made leases lapse for minutes, and 3,479 of 12,800 streams were cut.

## Cause

In a profile of 16 gateways and 728 hollow workers on 16 virtual machines, TLS handshakes were 40% of an agent's event loop. They have four sources:

- An endpoint that has never helped is given up at its first refusal. So during an election every node walks through all the gateways.
- A call that times out closes its connection, and ends that endpoint's watch.
- A worker that hangs up cancels the registrar's own call, which closes that connection too.
- etcd redials a member that has been added and is not running, and each try costs two agents a handshake.

## Fix

None is in. One was tried on those machines, in three runs that each cut off two gateways. A late call ran on and kept its connection, and a refusing gateway was kept for about 20 s.

| | leases lapsed | streams cut |
|---|---|---|
| As it is | 1,823, and they went on | 0 |
| Connections kept | about 3,500 | 41 |
| Also no redials, and fewer copies of usage | 642, and it recovered | 0 |

The last run was flattered, since no usage was being written. So the change is unproved on full gateways, and needs a command that collapses without it on one machine.

## Test

`tests/known_issues/test_handshakes.py` is expected to fail. It shows only the first source.

## Cost

None.
