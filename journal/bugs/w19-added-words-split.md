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

## Attempts to break it

**Broken, and mended.** A tester of the fixes forged a system turn with `#system#`, which the template wrote as `'#' + role + '#'`. So this fix had reopened S3.
Now a term is a control token if it has a sign at each end, or if all its words and signs are among the template's literals and the roles. Rendering a probe was not
chosen: a template runs only in a helper, and a probe misses the marks of turns that it lacks. The cost is that a term which the template could join is spelled out.
The test is `test_a_mark_that_a_template_joins_from_pieces_is_no_ordinary_term`.
