# H531: A required `uri` that no listed value fits got a 500, and not a 400

State: mended. It was never released.

## How it showed

Found by an independent test of the fixes to schemas.

## Cause

The probe that finds an impossible object has a small budget, and reading the stricter pattern of `uri` used it up.

## Fix

The ten formats' own patterns are not charged to the probe.

## Test

`test_a_required_value_that_no_listed_uri_fits_is_refused_at_once`, in `tests/gateway/test_valid_requests.py`.

## Cost

None.
