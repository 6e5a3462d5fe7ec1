# W311: a limit was passed when a core paused, when it was first set, and when a gateway joined

State: mended

## How it showed

An independent test of the accounts: 30 streams under a limit of 2; 10 under a first limit of 4; and a debt of 901 s forgiven after 19.

## Cause

A front called a stream carried that no core had accepted. A core counted only streams that began under a limit. Debts were only in the arbiter's memory.

## Fix

Only a grant makes a stream carried ([H310](h310-carried-streams-were-admitted-again.md)). A core lists every stream, and reports those whose tenant has a limit now.
The arbiter's replies have each tenant's balance, which cores keep and give to the next arbiter. Those leave reservations out, so an old copy can never undo a refund.

## Test

`tests/gateway/test_grants.py`, `test_a_first_limit_counts_the_streams_that_are_open` and `test_a_debt_outlives_a_change_of_arbiter`.

## Cost

Other cores' streams count half a second after a first limit reaches them. A change of arbiter forgives what open streams had reserved and not yet used. A debt is lost if the arbiter and every core that knew of it stop together.
