# H540: A change that one machine cannot fetch stops the only ring for seven minutes

State: mended

## How it showed

A review of what the journal admits found it, in [H196](h196-awaiting-too-few-machines.md). It takes a change on one ring's own machines, of which one cannot get the new files.

## Cause

The names move before any worker fetches. A worker has five minutes for that, since a drafter may be large, and a lack of machines then has two.

## Fix

Workers are told of a pool that may take the only ring, fetch its files, and say so in etcd. The names move only once enough of them have, and a spare that cannot is passed over. If too few can, the change is given up after seven minutes, in which the old model has served. A machine that has the files and still does not leave is given two minutes.

## Test

`test_the_only_ring_serves_on_while_one_of_its_machines_cannot_fetch_the_next_model`, and the next two.

## Cost

Such a change begins about a second later. A worker that has its news from a gateway of 0.5 is not told, and so holds it up.
