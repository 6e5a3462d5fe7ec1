# T901: A request that claimed lent pages can lose them within its 8 s

State: open

## How it showed

By reading [T566](t566-chats-wait-out-a-slow-prefill.md)'s fix, and then in virtual time. P338 promises that a request which had to claim its pages keeps them for 8 s from its first token.

## Cause

A lender takes its pages back chunk by chunk. If every other sequence is protected, the newest is preempted all the same.

## Fix

None. We tried pausing the lender's prefill until the borrower's turn is over. The borrower still kept its pages for only 4.5 s. That was not traced: it may outgrow what is left to lend.
T566's fix stays, since without it that chat waits out the whole prefill, which can take minutes.

## Test

`test_a_borrower_that_had_to_claim_its_pages_keeps_them_for_its_turn` is expected to fail.
