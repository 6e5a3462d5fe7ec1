"""Opens the accounts of Relay 0.5 and 0.6 at the totals that 0.6 showed. See journal/bills.md.

Those releases matched each resume and retry with the answer that it went on from, across all coordinators'
usage logs. A disk that turns up later may have the other half of such a pair. So `folder` keeps each old line
as it was, inside a row of today's, which gateways copy like any other. `totals` adds them up as 0.6 did, with
`answers`, `attempts`, `stubs` and `closings`. Those four must never give another result.
"""
