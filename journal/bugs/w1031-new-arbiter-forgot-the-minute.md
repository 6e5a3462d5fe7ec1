# W1031: A gateway that joined let a tenant's minute begin again

State: mended

## How it showed

From an independent test of [the pacing of open streams](w521-long-answers-passed-the-limit.md). A gateway joined whose name sorted first, and a slowed stream got all that it had asked for. That minute had 1.64 times the limit, with no gateway lost (P116).

## Cause

The newcomer became the arbiter. Cores handed it tenants' debts, but not their last minutes. It also took a stream's held tokens off the minute, though it had never added them.

The test showed the opposite mistake too. A gateway that became the arbiter again still knew the open requests, and charged once more for all that they had been sent meanwhile. A tenant then got as little as 57% of its tokens.

## Fix

Each ruling has its tenants' last minutes, in slices of two seconds. A core remembers those and hands them on with the debts, and the greater account counts. An arbiter that is handed a minute first forgets that tenant's requests which no core has open with it.

## Test

`test_a_tenants_minute_outlives_a_change_of_arbiter` in `tests/gateway/test_tenant_limits.py`. Its worst minute is 1.22 times the limit, and was 3.0.

## Cost

Up to 30 numbers in a ruling for each tenant with a limit on tokens. A core goes on calling the arbiter for a minute after such a tenant's last request. A change of arbiter may keep tokens in the minute for two seconds longer.
