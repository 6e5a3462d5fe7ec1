# H312: Patterns were read in two dialects, and a `$ref` to `Page[Item]` was refused

State: mended.

## How it showed

Found by an independent test of the clients. `List<int>` got a 500 under `^List\<[a-z]+\>$`. The patterns `[^\0]` and `^.{0,65535}$` got a 400, as did a `$ref` to a generic type's name.

## Cause

The guide had its own parser, and the validator read the same text partly as Rust does. It also wants each `$ref` to be a valid URI.

## Fix

One parse gives the guide's terms and a spelling for the validator, with explicit ranges (`grammar/schema/pattern_syntax.py`). The respelling by regular expressions is gone. A large count is spelled so that it is not compiled into copies. Each pointer is written anew, escaped, from where its target lies (`front/tools/schema_edits.py`).

Ranges of surrogates and a bound of `Infinity`, which [H67](h67-schemas-newly-refused.md) had left, are served too.

## Test

`tests/gateway/test_guide_and_check.py` holds both to Python's engine on seeded patterns. Once, 13,100 random patterns that Node takes were compared with it. Of those served, only `[^]]` differed, which is read as Python reads it.

## Cost

Some patterns that JavaScript tolerates still get a 400: `\1` or `\k` with no such group, a count after a lookaround, and `\b{`.
