# H29: A job that was refused for its tenant's bar could keep every suspect waiting

State: mended. A request takes up a case only once it can no longer be refused.

## How it showed

Found by a tester of the core, by reading. A barred tenant sent again a job that had been accused of breaking the ring. Streams that
had just met two faults were then not placed again until the ring next failed.

## Cause

`Placer.start` reopened the job's case, and only then looked at the tenant's bar. The refused request had never been opened, so its case was never closed.
It stayed the ring's accused, and no other suspect is placed until the accused has been.

## Fix

The two questions, `is_convicted` and `barred_until_s`, change nothing. `on_accepted` follows them.

## Test

`test_a_job_that_is_refused_for_its_tenants_bar_keeps_no_suspect_waiting`, in `tests/simulator/test_harmful_requests.py`.

## Cost

None.
