# D300: a test of fronts failed now and then

State: mended

## How it showed

CI failed once in `test_no_stock_client_notices_the_loss_of_a_core[SIGTERM]`, with a `KeyError` for the core that it was about to signal.

## Cause

The case before it pauses that core for about as long as a lease lasts. The fixture then counted the nodes in `/status`, which a stale view gets right, and the test asked `/status` again for a process id.
Between the two, the lease lapsed. No view can show that a lease is about to lapse. The tenants' tests had the same race, and three more looked a process up in a view.
So had `test_a_machine_that_is_back_before_its_network...`, which failed once: the gateway had yet to notice the loss, and so was healthy and then not. It now waits for the machine to have its stage again.

## Fix

Tests find a process by asking the kernel (`Machine.child`). A shared cluster is whole only if every gateway lists exactly the processes that now run, as healthy.
A test that pauses a core sees it come back, and then kills it, so that the next test gets a life with a lease of its own. No limit, load or assertion was taken away.

## Test

The test itself. The race is from reading, and was not reproduced; the line that failed is gone.

## Cost

One more restart of a core in two tests.
