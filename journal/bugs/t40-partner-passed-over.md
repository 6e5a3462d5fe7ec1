# T40: A partner with the pages was passed over, for a cut link that had healed

State: mended

## How it showed

In the audit's `stages`, before a release. A worker lost its stage for a cut link, and became its replacement's partner. When that was cut off 17 s later, a cold spare in another city took over, with a gap of 4.1 s for 2.5.

## Cause

A worker that was blamed while alive ranked last for as long as the planner remembered it, whatever it held.

## Fix

A partner that has the pages is forgiven once its ban is over. Bans grow fourfold, so one whose link keeps failing is tried ever more seldom.

## Test

`test_a_partner_with_the_pages_is_not_passed_over_for_a_link_that_has_healed`, in `tests/control/test_planner.py`.

## Cost

If its link is still cut, the repair takes a second round.
