# H3250: Twelve workers that share one busy core can keep every ring down, with no fault

State: open.

## How it showed

`python -m tools scale --rings 2 --streams 60 --gateways 7 --hollow-processes 1` is the layout that 0.6 passed, and that was given up during 0.7.
It was run again on five cores of a Xeon at 2.8 GHz, beside a second cluster and the linters. Before anything was lost, no ring served for 80 s, and all 60 streams were cut. None was wrong.
Once the other work had ended, the same cluster served a second load through a lost gateway, with a longest gap of 4 s. A second run, alone on those cores, passed.

## Cause

This is read from the logs, and not proven. The one process was late, so gateways and neighbours called sound stages silent, and moved their links to forwarders. Some of those were in the same process, which so had yet more to do.
A worker that is short of processor time is not told apart from one that is lost, or whose path is.

## Fix

None was tried. Give each worker a core.

## Test

`test_seven_gateways_outlast_a_loss_with_all_their_workers_in_one_process`. It is an expected failure only in a run in which the bug shows, and a wrong token always fails it.
