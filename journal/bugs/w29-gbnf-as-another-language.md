# W29: A grammar in GBNF was enforced as another language

State: mended

## How it showed

Found by a tester of the clients. Under `root ::= [^\n]+ " Paris."` a reply could never end. `.` allowed no newline, and `"\u0041123"` gave a Chinese character. All had a 200.

## Cause

We trusted llguidance's converter. GBNF has no lexer, but the converter makes a lexeme of every rule that does not recur, and the lexer is greedy and never backs up.
It also drops an escape's leading zeros, and copies classes into a syntax in which `&&` and `--` are operators.

## Fix

Relay reads GBNF itself (`gateway/api/gbnf/`). A grammar that does not recur is one lexeme, which is exact. In one that does, each regular part begins as a lexeme. Any that could run past
the end of itself or of a rival, into what may come next, is split into its parts, until none can. Single characters for everything would be simpler, but then
every mask within a JSON string takes a step of the parser for each token of the vocabulary.

## Test

`tests/gateway/test_gbnf.py`. It also holds random grammars, which may recur and be ambiguous, to a listing of their short texts.

## Cost

Replies under such grammars may have other tokens than before. With SmolLM2, masks under grammars of JSON and of C take 0.1 to 0.4 ms, as they did. A choice of 1,000 words in a grammar that recurs takes 1.3 s
to read, where it took 0.01, and a much larger one gets `too_costly`. A grammar that is written in Lark has llguidance's lexer, as its author would expect.
