# H328: an `ETCD_*` variable stopped the cluster, and etcd's troubles were blamed on others

State: mended

## How it showed

An independent review. With `ETCD_CERT_FILE` set, `relay serve` never served. With `--etcd` naming a closed port, the terminal said for 90 s that kernels were compiling. With an etcd at its quota, a lost stage was not replaced, and the advice was to add a spare.

## Cause

Children inherited the whole environment, and etcd exits if a variable repeats a flag. The terminal showed the worker's own wait before the cluster's problem, and a worker stayed in that wait until it had registered. And etcd was judged by reads and renewals, which a full one still answers.

## Fix

No child inherits `ETCD_*`. A worker says when it begins to register, and from then on the cluster's problem is shown first. A gateway with no ring names etcd, with its words, if its last write failed and none has been made since.

## Test

`test_etcd_starts_whatever_variables_of_its_own_the_operator_has_set`, `tests/agent/test_status_printer.py`, and `test_an_etcd_that_takes_no_writes_is_named_as_what_stops_a_repair`.

## Cost

The bundled etcd can no longer be tuned by variables, which no document offered.
