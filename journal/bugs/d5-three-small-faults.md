# D5: An empty `--revoke` made a token, SIGHUP cut `relay up`'s streams, and old credentials for etcd stayed

State: mended

## How it showed

Found by a tester of the operator's tools. `relay token --revoke ""` printed a new token, and exited 0. Closing the terminal of `relay up` cut its streams with no error. Without `--etcd-tls-dir`, the last one's authority and key were still used.

## Cause

An empty option counted as none. `up` did not handle SIGHUP. The credentials were read from the state folder.

## Fix

An empty token is refused. SIGHUP is as Ctrl-C, unless under `nohup`. The choice of etcd is made from the flags alone.

## Test

`test_revoking_an_empty_token_is_an_error_and_makes_no_new_one` in `tests/agent/test_joining.py`, the SIGHUP case in `tests/testbed/test_up.py`, and
`test_credentials_that_are_no_longer_given_are_not_used` in `tests/agent/test_operators_etcd.py`.

## Cost

`--etcd-tls-dir` must be given at every start.
