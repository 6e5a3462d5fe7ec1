# W665: An answer that was finished twice, unread, counted again at its next resume

State: mended

## How it showed

Found by an independent test of the accounts, whose clients hung up on fast answers and resumed them. Six of 1,914 were billed twice.

## Cause

A choice was forgiven only one missed ending, so that a finished answer could not be fetched for ever at no charge.

## Fix

It is forgiven more, as long as each resume brings more tokens than the last that ended. Repeated tokens beyond the answer's length are still billed.

## Test

`test_an_answer_whose_ending_is_missed_again_and_again_counts_once_while_its_client_gets_further` in `tests/gateway/test_billing.py`.

## Cost

None.
