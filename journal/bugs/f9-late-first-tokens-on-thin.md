# F9: On `thin`, first tokens were once much later with speculation

State: open.

## How it showed

In one pair of six, the p99 was 1.87 times off's: `relay bench --profile thin --repeats 6`.

## Cause

Unknown.

## Fix

None has been tried yet.

## Test

None. It has been seen only in real time, and only now and then, so no test could be strictly expected to fail.
