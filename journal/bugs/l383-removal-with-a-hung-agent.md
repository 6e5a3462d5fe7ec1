# L383: Removing a gateway whose agent hangs could lose its last two seconds of usage

State: mended

## How it showed

From a review of the accounts' design.

## Cause

A gateway whose agent does not answer is taken for one that is down, and is shut out with no hand-over. Its core may still serve, and copies its book only every two seconds. A gateway of 0.5 cannot be asked to stop first, either.

## Fix

The removal fails, and says why. If a gateway's agent is silent, its core is taken to serve if it shows its certificate at its own port, or keeps its place in etcd.
etcd alone was not enough: of two gateways, it loses its quorum with either's agent. A gateway that answers, but does not stop when asked, is not removed either.
Draining the core through etcd was weighed, but without its agent nothing could confirm that its last page had been copied.

## Test

`test_a_gateway_that_serves_while_its_agent_hangs_is_removed_only_once_it_has_stopped` in `tests/agent/test_keeping_usage.py`, with three gateways and with two, and
`test_usage_is_not_called_taken_over_from_a_gateway_that_cannot_be_asked_to_stop` in `tests/agent/test_copying_usage_logs.py`.

## Cost

Removing a gateway that has just died waits up to 5 s for its lease to lapse. A running gateway of 0.5 must be stopped first, or be removed with `--force`.
A gateway that neither etcd nor the remover can reach is taken to be gone, as P81 needs: that is P113's lost disk. A removal that a gateway of 0.5 carries out is as it was in 0.5.
