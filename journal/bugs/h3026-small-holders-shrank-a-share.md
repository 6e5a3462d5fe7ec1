# H3026: Other tenants' tiny replies made one of 0.6 MB too large

State: mended. Found by an independent test of the system's limits.

## How it showed

A request that scored 1,000 tokens got a 413 while 600 other tenants each had a short reply open. Together they held a few MB of 192 (P96).

## Cause

`TenantShares.is_over_share` divided the total by the number of holders, however little they held.

## Fix

An owner is over its share only if it also holds more than it leaves free. A tenant alone still gets half. The same rule serves arriving bodies, retained fields and callers that wait for a key's check.
The second condition alone was the other way. A dozen stalled readers could then take a half, a quarter and so on, and leave a newcomer nothing.

## Test

`tests/gateway/test_abuse.py`.

## Cost

A tenant that grew while memory was free keeps what it has until its next check.
