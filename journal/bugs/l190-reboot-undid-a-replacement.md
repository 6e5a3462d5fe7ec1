# L190: A reboot undid `relay model replace`, or failed for want of the old model

State: mended. A `relay serve` whose command is unchanged, and whose pool has been replaced, does not open its model.

## How it showed

On one real machine, `relay serve A` and then `relay model replace A B`. Each of these was followed by a reboot with the same command.

| before the reboot | after it |
|---|---|
| A's files were deleted | `there is no model at A`, and nothing was served |
| A's files were overwritten | Those were served in place of B |
| B's folder was away, as on a disk that is mounted late | A was served without a word, and still was once B had come back |

## Cause

"The command has changed" was judged by the spec, which is a hash of the files. So the files had to be there, and to be the same. The way back to A was deliberate, so that something would serve.

## Fix

The state folder keeps the command's own words. If they are the same, and no pool that `serve` asked for is in use, the machine starts as any other gateway does.
If it is the only gateway and every model's files are lost, it refuses to start, as it does when its own model is missing, and says how to go back. A service manager then tries again until the disk is there.

New files in the very place that both the command and the cluster use still count as a change. A machine that was off during the replacement does not know of it, and needs the old files for one more start. That ended with [H301](h301-deleted-model-stops-reboot.md), whose test starts from such a disk.

## Test

`tests/agent/test_models.py`: the two tests of a reboot. One had asserted the silent way back. It now asserts the refusal, and then the way back by consent.
That way was shut for as long as the first pool was still retiring, which counted as served: `tests/agent/test_served.py`.
