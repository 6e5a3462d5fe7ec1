# S300: On a full disk, a second `relay keys revoke --not-in` exited 0, and the key worked after a restart

State: mended

## How it showed

An independent test of the operator's tools filled the only gateway's disk. The first try failed, as it should. The second exited 0 with nothing saved.

## Cause

A command confirmed only its own change, which it computed from memory. The first try had got that far, so the second one's change was empty, and an empty change counted as saved. `relay model add` and `replace`, given again, confirmed nothing either.

## Fix

Every command ends with `Commands.confirm`, in `agent/admin/commands.py`. It succeeds once most gateways have saved all that the deciding gateway holds, whatever the change was. A gateway whose keys differ is sent the shards in which they do.

Three more failures were swallowed nearby. A roster that could not be saved was not acted on. A plan that etcd refused was not logged. And a gateway took etcd's only place for a learner before it knew that it could write.

## Test

`test_a_revocation_that_is_only_in_memory_is_not_confirmed_by_a_second_try` in `tests/agent/test_commands.py`.

## Cost

A command sends each gateway the roster, and not only its change. No message changed.
