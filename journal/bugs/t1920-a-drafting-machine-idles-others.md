# T1920: A drafting machine that is taken early can idle many others

State: open

## How it showed

Sixteen machines joined at once, with a sibling. In one of three such runs they formed a ring of five and one of four, and seven stood idle. The median stream made 2.5 tokens a second, where four rings gave 4.1.

## Cause

The first ring formed while some machines were still starting. Its spares could not yet be a twin, so it took a drafting machine, and nothing gives that back. Its city is then one short of another ring.

## Fix

None yet. Give `--rings`, or have a machine of the first city join last.

## Test

`test_machines_that_join_late_form_as_many_rings_as_if_they_had_come_together` is expected to fail.
