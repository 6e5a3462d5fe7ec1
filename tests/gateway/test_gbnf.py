"""A grammar in GBNF allows exactly the texts that it describes, though llguidance has a greedy lexer."""

import random
import re
from itertools import product

import pytest
from llguidance import LLMatcher, LLParserLimits, LLTokenizer

from relay.front.gbnf.lark import to_lark
from relay.gateway.errors import ApiError
from tests.gateway.conversations import allows
from tests.gateway.gbnf import SQL, grammar_of, model

LETTERS, LONGEST = "abéè", 4
JSON = r"""
root   ::= object
value  ::= object | array | string | number | ("true" | "false" | "null") ws
object ::= "{" ws ( member ("," ws member)* )? "}" ws  # A comment.
member ::= string ":" ws value
array  ::=
  "[" ws ( value ("," ws value)* )? "]" ws
string ::= "\"" ( [^"\\\x00-\x1F] | "\\" (["\\bfnrt] | "u" [0-9a-fA-F]{4}) )* "\"" ws
number ::= "-"? ("0" | [1-9] [0-9]{0,15}) ("." [0-9]+)? ([eE] [-+]? [0-9]+)? ws
ws     ::= | " " | "\n" [ \t]{0,20}
"""


@pytest.mark.parametrize(
    ("gbnf", "good", "bad"),
    [
        ('root ::= text " Paris."\ntext ::= [^\\n]+', "It is Paris.", "It is"),
        ('root ::= word "ing."\nword ::= [a-z]+', "chasing.", "ing."),
        ('root ::= ("cat" | "cats") "s!"', "cats!", "cat!"),
        ('root ::= "(" root ")" | [a-z)]+', "((a)b))", "((a)"),
        ('root ::= [a-z.]+ ("." | " and " root)', "dogs and cats.", "dogs"),
        ('root ::= [a-z0-9._]+ (".py" | " " root)', "a b.c.py", "a b"),
        (
            'root ::= "if " text "then " root | "stop"\ntext ::= ([a-z] | " ")+',
            "if it rains then stop",
            "if a",
        ),
        ('root ::= text "and " root | "done"\ntext ::= (l | " ")+\nl ::= [a-z]', "a and b and done", "a"),
        ('root ::= "(" text "then " root ")" | "stop"\ntext ::= ([a-z] | " ")+', "(it is then stop)", "(a)"),
        ('root ::= one more "!"\nmore ::= one | more one\none ::= [A-Z] [^!]* "."', "Yes. No.So.!", "Yes.!"),
        ('root ::= [a-z]+ "/" root | [a-z .]+ | "{" root "}"', "home/docs/my file.txt", "home/"),
        ("root ::= .* [!]", "a\nb!", "a\nb"),
        (r'root ::= "\u0041123" "\U000000e9"', "A123é", "䄒3é"),
        (r"root ::= [\u0020-\u007e]+", "a ~", "é"),
        ("root ::= [a&&b~~/[-]+", "a&b~/[-", "c"),
        ('root ::= start-B start_b\nstart-B ::= "a"{2}\nstart_b ::= "b"{1,} "c"{0}', "aabb", "aabc"),
        ("root ::= " + "([0-9] " * 60 + ")?" * 60, "7" * 60, "7" * 61),
        (r'root ::= "\ud83d\ude00"', "😀", "?"),
        ('root ::= start\nstart ::= "a"', "a", "b"),
        (JSON, '{"a": [1, -2.5e3, "é\\n", {}],\n  "b": null}', '{"a": [01]}'),
    ],
)
def test_a_grammar_means_what_it_does_in_gbnf(gbnf, good, bad):
    grammar = grammar_of(gbnf)

    assert (allows(model(), grammar, good), allows(model(), grammar, bad)) == (True, False)


@pytest.mark.parametrize(
    "gbnf",
    [
        'a ::= "x"',
        "root ::= b",
        'root ::= "x',
        "root ::= [b-a]",
        'root ::= ("x"',
        r'root ::= "\q"',
        "root ::= *",
    ],
)
def test_a_faulty_grammar_is_refused(gbnf):
    with pytest.raises(ApiError, match="neither Lark nor GBNF"):
        grammar_of(gbnf)


def test_a_rule_that_only_ends_with_itself_is_one_lexeme():
    lark = to_lark('root ::= "if " text "then " root | "stop" | "or " root\ntext ::= ([a-z] | " ")+')

    assert re.search(r"^start: LEXEME_\d+$", lark, re.MULTILINE)


def test_a_json_string_stays_one_lexeme():
    """By single characters, each token would copy a row of the parse for every character so far."""
    (free_text,) = (line for line in to_lark(JSON).splitlines() if "[^" in line)

    assert free_text.count(r"/\x{22}/") == 2


@pytest.mark.parametrize(
    ("gbnf", "text"),
    [
        (SQL, "SELECT (SELECT a FROM b) FROM c"),
        (SQL, "SELECT aFROM b"),
        ('root ::= "(" ws ((atom | root) ws)* ")"\natom ::= [a-z0-9*+-]+\nws ::= " "*', "(sq x(* x x))"),
        ('root ::= "<p>" ([^<]+ | "<b>" [^<]+ "</b>" | root)* "</p>"', "<p>a <b>b</b> c</p>"),
        ('root ::= inline+ "."\ninline ::= text | "*" inline+ "*"\ntext ::= [^*.]+', "a *b* c."),
    ],
    ids=["sql", "touching", "lisp", "xml", "markdown"],
)
def test_words_and_free_text_that_may_touch_are_followed_with_no_mask(gbnf, text):
    """By single characters, each mask would take a step of the parser for every token in the vocabulary."""
    state = model().grammars.start(grammar_of(gbnf))

    for token in model().encode(text):
        assert state.mask is None and state.allows(token)
        state = state.after([token])

    assert all(map(state.allows, model().end_tokens))


@pytest.mark.parametrize(
    "gbnf",
    [
        'root ::= "<p>" ([^<]+ | root)* "</p>"',
        'root ::= "<p>" inline+ "</p>"\ninline ::= text | "*" inline+ "*"\ntext ::= [^*<]+',
        'root ::= "<p>" content "</p>"\ncontent ::= (text " "? | root) content | ""\ntext ::= [^<]+',
        'root ::= "<p>" items "</p>"\nitems ::= item items?\nitem ::= [^<]+ | root',
    ],
    ids=range(4),
)
def test_a_loop_within_a_loop_leaves_the_parser_one_way_to_read_free_text(gbnf):
    """With one for each place at which a run could begin, a row would pass this limit on its items."""
    limits = LLParserLimits(max_items_in_row=100)
    matcher = LLMatcher(LLTokenizer("byte"), to_lark(gbnf), log_level=0, limits=limits)

    assert matcher.consume_tokens(list(b"<p>" + b"some text " * 100 + b"</p>")) and matcher.is_accepting()


def joined(firsts: set[str], seconds: set[str]) -> set[str]:
    return {first + second for first in firsts for second in seconds if len(first + second) <= LONGEST}


def drawn(rng: random.Random, depth: int):
    """An expression, and a function from each rule's short texts to its own."""
    kind = rng.choice(["word", "class", "rule", *(["series", "series", "choice", "repeat"] * depth)])
    if kind == "word":
        word = "".join(rng.choices(LETTERS, k=rng.randrange(4)))
        return f'"{word}"', lambda _: {word}
    if kind == "class":
        some, sign = rng.sample(LETTERS, rng.randint(1, 3)), rng.choice(["", "^"])
        return f"[{sign}{''.join(some)}]", lambda _: set(LETTERS) - set(some) if sign else set(some)
    if kind == "rule":
        name = rng.choice(["root", "x", "y"])
        return name, lambda rules: rules[name]
    (left, lefts), (right, rights) = drawn(rng, depth - 1), drawn(rng, depth - 1)
    if kind == "series":
        return f"({left} {right})", lambda rules: joined(lefts(rules), rights(rules))
    if kind == "choice":
        return f"({left} | {right})", lambda rules: lefts(rules) | rights(rules)
    sign, least, most = rng.choice([("*", 0, LONGEST), ("+", 1, LONGEST), ("?", 0, 1), ("{2,3}", 2, 3)])

    def repeated(rules):
        texts = [{""}]
        for _ in range(most):
            texts.append(joined(texts[-1], lefts(rules)))
        return set().union(*texts[least:])

    return f"({left}){sign}", repeated


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.parametrize("seeds", [range(at, at + 50) for at in range(0, 150, 50)], ids=str)
def test_random_grammars_allow_their_short_texts_and_no_others(seeds):
    texts = ["".join(each) for length in range(LONGEST + 1) for each in product(LETTERS, repeat=length)]
    for seed in seeds:
        rng = random.Random(seed)
        rules = {name: drawn(rng, 3) for name in ("root", "x", "y")}
        gbnf = "\n".join(f"{name} ::= {text}" for name, (text, _) in rules.items())
        known, last = {name: set() for name in rules}, None
        while known != last:
            known, last = {name: texts_of(known) for name, (_, texts_of) in rules.items()}, known
        start = model().grammars.matcher(to_lark(gbnf))

        matchers = {text: start.deep_copy() for text in texts}
        allowed = {t for t, m in matchers.items() if m.consume_tokens(model().encode(t)) and m.is_accepting()}

        assert allowed == known["root"], gbnf
