# W21: A grammar forbade valid arguments, so a call arrived with others

State: mended. Only strict or forced calls are guided, and a string with limits may hold `<`.

## How it showed

Found by a tester of the clients. A tool that was not strict lost `dry_run: true` once any other tool was strict. In the formats with tags, a string with `minLength: 1` could not begin with `<`,
so the model could write no HTML with it.

## Cause

One strict tool put all tools under a grammar, which takes parameters in their declared order only. And to keep a value's closing tag from coming too soon, it forbade every `<`.

## Fix

Unless a call is forced, a tool that is not strict may have any parameters in any order. A string with limits may be anything that does not hold its closing tag.

## Test

The first two tests of `tests/gateway/test_content_fidelity.py`.

## Cost

With Gemma's vocabulary, a `minLength` of 2,000 takes 70 ms to compile, so one of about 7,000 is refused as too costly. A mask under a length takes up to 5 ms, for 4.
A strict or forced call still has its parameters in their declared order, as at OpenAI. For an optional one that the model has passed over, see [W41](w41-late-key-renamed.md).

## Attempts to break it

**Broken, and mended.** A tester of the fixes added a `response_format`, and the argument was lost again: the grammar for "calls or an answer" guided every tool,
though no call was forced. Now it guides only the strict. The first test runs with a format too.
