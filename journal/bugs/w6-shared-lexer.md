# W6: under a grammar, a reply's tokens depended on what other streams had done

State: mended. The lexer that a grammar's streams share can no longer give up, so it is only a cache.

## How it showed

With a regex that has millions of lexer states, 3 or 4 replies in 360 differed from the unsplit model's, with no fault.

## Cause

The lexer gave up at 20,000 states, or when a step's fuel ran out, and then took every new byte for forbidden. Relay renewed it
when llguidance reported that. But while it worked out forced tokens llguidance reported nothing, and forced one token where
there was a choice.

## Fix

The lexer has no limit on states or fuel (`backend/grammar_parser.py`), and the code that renewed it is gone. Its memory and time
are bounded from outside, by [H4's helper processes](h4-grammar-kills-stage.md), which can end a stream but cannot change a mask.

Consuming a forced token on a copy, to make the error show, was tried and passes this case. It was not kept, since it relies on
knowing every place where llguidance is silent.

## Test

`test_a_mask_is_the_same_whatever_other_streams_have_done_with_the_grammar`, in `tests/simulator/test_replay.py`.

## Cost

A regex that llguidance used to give up on within milliseconds now runs until its process is ended: 2 s of processor time at a
gateway, or twice 1 s at a stage. The reference decoder and the simulator have no such bound.

## Attempts to break it

It held. Under Gemma 3's vocabulary, six large schemas and patterns gave the masks of the code before the fix, for 300 tokens each, through
helpers. A seventh, a Unicode pattern with a length, which used to fail midway at a token that its own mask had allowed, now goes on.
