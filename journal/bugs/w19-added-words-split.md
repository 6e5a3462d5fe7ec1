# W19: A fine-tune's added words were split up in every chat

State: mended. An added word or term stays its token.

## How it showed

Found by a tester of the clients. With `COVID-19`, or a Hindi word with a vowel sign, as an added token, a prompt had 35 tokens where `transformers` has 21.

## Cause

[S3](s3-forged-turns.md)'s fix took any added token with both letters and signs for a control token, and Python counts a vowel sign as a sign.

## Fix

Combining marks and joiners count as letters. A token whose only signs are those of ordinary terms, such as hyphens and dots, is text, unless the template
writes it or it opens with several. The list is of what is allowed, so an unknown kind of bracket still makes a control token.

## Test

`test_added_tokens_that_are_ordinary_text_stay_tokens_and_no_character_is_lost`, in `tests/gateway/test_control_tokens.py`.

## Cost

An added term with brackets or a colon, such as `(R)-ibuprofen`, is still spelled out. Its text is whole, but nothing tells it from a mark such as `[INST]`.
