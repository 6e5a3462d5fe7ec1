# H34: With `--etcd`, a change of `--stages` was ignored

State: mended

## How it showed

Found by a tester of the operator's tools. After `relay serve` was run again with three stages, the ring stayed at two, without a word (P90).

## Cause

New settings started the bundled etcd afresh. The operator's kept the old plan, which was repaired with the restarted workers. A gateway that was slow to
restart could write that plan back into the bundled one too.

## Fix

A plan carries a digest of the fingerprint, the stages, the sites, `--standby` and the kind of speculation. It also carries its spec's stamp. A planner takes one with another digest and an earlier stamp for a dissolved ring.

## Test

`test_its_plans_give_way_to_other_settings`, in `tests/agent/test_operators_etcd.py`.

## Cost

`Plan` has a new field, `asked`. Gateways that are started by hand have no stamp, and keep any ring as they did.

## Attempts to break it

At first there was no stamp. A tester of the fix filled one gateway's disk, so that it kept the old settings. Once elected, it dissolved the sound ring.
The test is `test_only_later_and_other_settings_form_a_ring_anew`, in `tests/control/test_planner.py`.
