# H305: `relay model cancel` left 503s, and `replace` could wait without end

State: mended

## How it showed

An independent test of changes to a running cluster found it. A cancel on one ring with a long stream exited 0, and nothing was served for 90 s. A replacement whose weights were saved again said "gateways are fetching it" for ten minutes.

## Cause

A worker's drain could not be taken back. A gateway that got only bad copies tried for ever, and said so only on its own terminal.

## Fix

An agent whose worker is posted back tells it to stay. A gateway that gets no sound copy gives the change up, and names the file.

## Test

The last of `tests/agent/test_faults_in_changes.py`, `test_a_file_that_changes_before_it_is_fetched_is_named`, and `test_a_change_whose_files_no_gateway_can_send_is_given_up`.

## Cost

None.
