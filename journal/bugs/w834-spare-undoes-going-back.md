# W834: A worker that was off undoes going back to 0.5

State: mended

## How it showed

An independent test of the operator's tools found it. A cluster was upgraded, had its model replaced, went back, and was upgraded again. A spare that had been off since the replacement then returned, and the cluster switched to that model with no command (P291).

## Cause

The spare's sealed roster has the pools that [going back](h710-going-back-serves-nothing.md) undid. Nothing recorded that, so it looked just like a restore from a backup, after which the workers' word must hold.

## Fix

The two differ in which release starts on the old disks, and every start leaves a stamped record of its gateway. A roster that 0.5 wrote has no checksum. On reading one, 0.6 notes its gateways' stamps, and the notes spread like any others. If each is later than that gateway's record in a copy that 0.6 sealed, the cluster has gone back since. Only what 0.5 would have read is then taken from that copy: keys, removals and live settings.

Giving each upgrade a lineage of its own was rejected. A restore of a backup from before the upgrade would start one too, and so undo confirmed changes.

## Test

`tests/agent/test_going_back.py`. With the real 0.5, the spare brought the undone model back before the fix and not after. The same copy, restored under 0.6, still got the later model.

## Cost

Two notes for each gateway. Starting every gateway on 0.5 now counts as going back for workers that are off, as it did for those that are up. If no worker is up meanwhile, the order of a gateway's two starts rests on its own clock.
