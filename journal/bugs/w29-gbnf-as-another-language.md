# W29: A grammar in GBNF was enforced as another language

State: mended

## How it showed

Found by a tester of the clients. Under `root ::= [^\n]+ " Paris."` a reply could never end. `.` allowed no newline, and `"\u0041123"` gave a Chinese character. All had a 200.

## Cause

We trusted llguidance's converter. GBNF has no lexer, but the converter makes a lexeme of every rule that does not recur, and the lexer is greedy and never backs up.
It also drops an escape's leading zeros, and copies classes into a syntax in which `&&` and `--` are operators.

## Fix

Relay reads GBNF itself (`front/gbnf/`). A grammar that does not recur is one lexeme, which is exact. In one that does, each regular part begins as a lexeme. Any that could run past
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

## The exceptions that followed, and are now gone

For that last, a word or a run of free text now stays one lexeme where only more of the same follows it, or where a space could part it from what follows. So `SELECT aFROM b` cannot be
written, as it could not before. Nothing outside the grammar was ever allowed.
At first a space before *any* follower excused them all, and a second tester found grammars that could then never end. Now the very one that is taken in must be able to follow a space.
A third listed the space apart from the letters, as in `([a-z] | " ")+`, which passed for a word and could never end. A run that can read on past a space into what follows is now split,
at the cost that free text has above. One that is also ambiguous, such as `([a-z]+ " "*)+`, may then get a 400. The tester's own two grammars then ended with errors on SmolLM2.
So a rule of the form `a ::= x a | y` is now read as `x* y`, if the grammar then has no recursion left. That is exact and quick. With any other recursion, such free text can still be refused, or end with `grammar_too_costly`.
At first the loop was made there too, and a tester of the fix lost valid texts by it: `(dir "/")*` read on into a file's name, which could then have no dot. That was undone. Of 1,200 generated grammars, 11 have their text back, and 14 fail again as they did before the loop.

Another found that a grammar which needs two runs in a row, by recursion, could never end either. Now a run may take in another of itself only if all that can follow two can follow one.
Of 1,500 random grammars with words and free text, nine changed: seven allow more of their texts, and none fewer.

## The last fix

Those exceptions existed because masks over single characters are slow. A grammar that recurs now has no mask: llguidance is asked about the drawn token, and then about the next three,
and only then for a mask. So every lexeme that could overrun is split, with no exception, and `SELECT aFROM b` can be written.

We first made every character a lexeme, and deleted the analysis. That was exact, and far too slow in two ways. `([^<]+ | root)*` can cut a run of text anywhere, and the parser
followed every way. And each token copies the parse, which then has a row for every character. So loops are taken out of loops (`gbnf/loops.py`), and lexemes that cannot overrun stay whole.
These are a token's mean microseconds with SmolLM2's vocabulary, in one run:

| grammar, tokens | masks, inexact | every character | and loops flattened | and safe lexemes whole |
|---|---|---|---|---|
| JSON, 123 | 41 | 104 | 95 | 20 |
| JSON with a long string, 3,846 | 41 | | 3,335 | 33 |
| SQL, 9 | 348 | 61 | 55 | 37 |
| Lisp, 111 | 445 | 128 | 136 | 51 |
| XML, 494 | 40 | 239,721 | 490 | 97 |
| Markdown, 101 | 62 | 291,058 | 132 | 45 |

The middle two columns also had a leak, by which a grammar's cached start kept every later state, so they overstate the cost of long texts. A refusal takes 50 to 150 microseconds.
1,200 more random grammars allowed just their own texts. Free text that must be split still costs more as it grows, and `top_p` now applies before such a grammar.
