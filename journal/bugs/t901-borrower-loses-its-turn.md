# T901: A request that claimed lent pages can lose them within its 8 s

State: open

## How it showed

By reading [T566](t566-chats-wait-out-a-slow-prefill.md)'s fix, and then in virtual time. P338 promises that a request which had to claim its pages keeps them for 8 s from its first token.

## Cause

A lender takes its pages back chunk by chunk. If every other sequence is protected, the newest is preempted all the same.

## Fix

None is in place. We tried pausing the lender's prefill until the borrower's turn is over. The test's borrower then keeps its pages for 8 s, and not 3.2 s.

In 21 drawn mixes of large requests and borrowers, in virtual time, lenders preempted 4 protected sequences, and not 28. Those four were not traced. The pause spares no borrower that is itself a lender, or two could wait for each other for ever.
But everyone else waits out the pause too. The longest wait of any stream rose in 10 of the mixes, at worst from 73 to 91 s, and fell in 2. Under a flood, the large request's first token came up to 16 s later.
So it is only part of a fix, and it lengthens the waits that P76 bounds. It was not kept.

T566's fix stays, since without it that chat waits out the whole prefill, which can take minutes.

## Test

`test_a_borrower_that_had_to_claim_its_pages_keeps_them_for_its_turn` is expected to fail.
Its first form failed for the wrong reason: that borrower started after 4.6 s, so it never had a claim.
