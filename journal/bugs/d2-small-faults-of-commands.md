# D2: Small faults of the commands

State: mended.

## How it showed

`token --via NAME` with no port made a bad token. `up --demo` with a self-signed certificate ended the cluster, and `bench` ignored
`SSL_CERT_FILE`. `relay status` failed with a read-only home. Ctrl-C in `distill` printed a traceback for each helper process.

## Cause

The address was not checked. To avoid proxies, the demo and the benchmark's probes ignored the environment, and so its authorities. A terminal
sends Ctrl-C to every process of its job.

## Fix

`--via` is parsed before the token is made. The benchmark takes its authorities from the environment. The demo does not check the
certificate of the gateway that it has just started. A local cluster's URL says `https` when it should. `distill` starts its helpers with SIGINT
blocked, and ends them itself. The home was mended with [H17](h17-keys-and-no-home.md).

## Test

`tests/agent/test_exit_messages.py`, `tests/testbed/test_gateways.py`, `test_the_demonstration_works_with_a_certificate_that_nobody_trusts` and
`test_ctrl_c_ends_it_and_its_stages_without_a_traceback`.

## Cost

None.
