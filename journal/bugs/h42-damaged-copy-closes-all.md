# H42: After a power cut, one gateway's damaged copy of the model kept every gateway closed

State: mended

## How it showed

Found by a tester of the operator's tools. One flipped bit on a joined gateway was enough. It waited for the file, and the others for its word, until it was removed (P78, P92).

## Cause

A gateway checked and fetched its files before its agent ran, and the others give out no file until they have caught up.

## Fix

A gateway that has run before starts its agent first. Only its nodes wait for the files (`ModelFiles.checked`).

## Test

`test_a_gateway_that_lost_its_model_in_a_power_cut_keeps_no_other_closed`, in `tests/agent/test_model_changes.py`.

## Cost

None.

## Attempts to break it

A tester of the fix found that such a gateway now asked itself first. It took its own holes for corruption, and ended, and it never heard of a later spec.
The first fetch now runs in the same loop as any other, which tries again and follows the news. A hole counts as no answer.
