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

Replies under such grammars may have other tokens than before. With SmolLM2, masks under grammars of JSON and of C take 0.1 to 0.4 ms, as they did. A choice of 1,500 names in a grammar that recurs takes about 1 s
to read, where it took 0.1, and several thousand get `too_costly`. So may free text that has to be split, as the stream goes, under a large vocabulary. A grammar that is written in Lark has llguidance's lexer, as its author would expect.

## Attempts to break it

A tester of the fix found three regressions, which are mended. Counts that a converter spells as nested options were too deep for llguidance, so deep parts now get names. Comparing
a choice of names with itself was quadratic, so leaves that read the same are now walked together. And exact splitting made grammars of SQL, Lisp, XML and Markdown
end with `grammar_too_costly`, since each has words that may touch.

## What is left

For that last, a word or a run of free text now stays one lexeme where only more of the same follows it, or where a space could part it from what follows. So `SELECT aFROM b` cannot be
written, as it could not before. Nothing outside the grammar is ever allowed. It is expected to fail, in `tests/known_issues/test_gbnf.py`.
At first a space before *any* follower excused them all, and a second tester found grammars that could then never end. Now the very one that is taken in must be able to follow a space.
A third listed the space apart from the letters, as in `([a-z] | " ")+`, which passed for a word and could never end. A run that can read on past a space into what follows is now split,
at the cost that free text has above. One that is also ambiguous, such as `([a-z]+ " "*)+`, may then get a 400. The tester's own two grammars then ended with errors on SmolLM2.
So a rule of the form `a ::= x a | y` is now read as `x* y`, if the grammar then has no recursion left. That is exact and quick. With any other recursion, such free text can still be refused, or end with `grammar_too_costly`.
At first the loop was made there too, and a tester of the fix lost valid texts by it: `(dir "/")*` read on into a file's name, which could then have no dot. That was undone. Of 1,200 generated grammars, 11 have their text back, and 14 fail again as they did before the loop.

Another found that a grammar which needs two runs in a row, by recursion, could never end either. Now a run may take in another of itself only if all that can follow two can follow one.
Of 1,500 random grammars with words and free text, nine changed: seven allow more of their texts, and none fewer.
