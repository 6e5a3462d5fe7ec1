# A recognizer of JSON, in place of masks

JSON under a schema is read a byte at a time by about 2,000 lines of Python (`grammar/schema/`), and the model's own draw stands while its text can still become valid.
On schemas that no option was chosen on, SmolLM2 gave 152 answers that were valid with no schema. The old grammars turned 34 of them into another document, and the recognizer changes no token of any.
It has two costs that we could not remove. A model that indents its JSON takes up to 17% more tokens. And a model that is not shown the schema gets 6 to 14% fewer values right, because it is never driven to an optional key.

## The problem

llguidance compiles a schema to one spelling, and masks all others. A model that means another spelling is not stopped. It is bent into whatever is allowed, the result is valid, and nobody is told:
[W36](bugs/w36-escapes-bent.md), [W37](bugs/w37-bounds-change-numbers.md), [W41](bugs/w41-late-key-renamed.md), [W60](bugs/w60-refused-comma.md), [W61](bugs/w61-invented-optional-key.md).
Three rounds of patches had grown into a second compiler, and each had left a remainder. Of nine valid texts from those bugs, llguidance 1.11 and xgrammar 0.2.9 allowed none.
outlines-core and lm-format-enforcer allowed six, but ignore the bounds of numbers.

The obvious rule, "always the best token that keeps a valid prefix", was tried in a prototype and fails. Under a range of 0 to 1, `45` became `45.0000000000000142222…e-2`. On 42 such traps it invented 22 values, where the old grammars invented 4.
No rule without lookahead can work: at `{"lr": 5`, a model that means 5e-05 and one that means 5 are the same.

## The design

A state knows two languages. The *valid* one has every spelling. The *usual* one is what `json.dumps` writes, with the required keys in their declared order.

1. The model's own draw stands if the text can still become valid.
2. If no usual text can go on from there, the token is on trial until its number or key is finished. If the model is refused first, the trial is dropped.
3. A refused token gives way to the best usual one, which never lengthens a value that the model has finished.
4. What cannot be followed is widened, and left to the check of the finished answer. So a gap is an error, and never another value.

Trials keep the recognizer simple. A number is judged when it ends, in exact integers, and there is no regex for a range.
A schema is unfolded only as far as the output goes into it, into *shapes* of one type each. JSON's syntax is not ambiguous, so there is one stack, and each level holds the shapes that are still alive.

## With trained models

SmolLM2 ran on Relay's kernels and noise, at temperatures 0 and 0.7, for up to 170 tokens. *Tools* are 60 of BFCL's `simple_python`, closed. *Records* are 38 of json-mode-eval, with their facts shuffled.
*Blind* is 60 more tools, whose parameters the prompt does not show. *Traps* are 21 prompts of our own in which the model means something invalid, and the design was chosen on those. Each cell has the old grammars, the prototype, and then **this**.

| | valid when free | another document | values right | of | values invented | tokens |
|---|---|---|---|---|---|---|
| 360M, tools | 81 of 120 | 18, 0, **0** | 251, 242, **242** | 280 | 8, 8, **8** | 3,037, 3,568, **3,556** |
| 360M, records | 39 of 76 | 9, 0, **0** | 304, 322, **315** | 334 | 24, 22, **19** | 5,180, 5,703, **5,694** |
| 360M, blind | | | 222, 204, **206** | 278 | 28, 2, **2** | 3,700, 3,464, **3,250** |
| 360M, traps | 6 of 42 | 0, 0, **0** | 36, 40, **40** | 46 | 7, 4, **4** | 771, 492, **483** |
| 1.7B, tools | 32 of 120 | 7, 0, **0** | 270, 269, **270** | 280 | 11, 12, **11** | 2,990, 3,365, **3,013** |
| 1.7B, records | 0 of 76 | | 333, 327, **334** | 334 | 15, 5, **18** | 4,720, 5,257, **4,437** |
| 1.7B, blind | | | 232, 219, **219** | 278 | 21, 5, **5** | 3,634, 3,323, **2,858** |
| 1.7B, traps | 6 of 42 | 0, 0, **0** | 34, 42, **42** | 46 | 3, 0, **0** | 667, 472, **435** |

- Other seeds move a count by up to about ten. With a second set, the 360M's traps had 5, 2 and **2** invented values.
- On 18 documents in rare spellings, which the models were asked to copy, 68 copies were valid. The old grammars changed 41, and the recognizer none.
- The 1.7B's records are worse than the prototype's in one way. Those that we read were facts put into an open inner object as well as where they belong, in compact JSON. The old grammars do that too.
- The 1.7B mostly opens with a code fence, so few of its free answers are valid.
- The table's runs shared rows between decodings, with the old grammars of `744b338`. `experiments/valid_answers.py` asks the same of the reference decoder. There, 35 answers were valid when free, and none changed.

### What should replace a refused token

These were tried one at a time on the 360M, on other cases than the table's: 150 blind runs of BFCL's `live_simple`, with 368 values.

| | right | invented | tokens | |
|---|---|---|---|---|
| The prototype's rules | 208 | 8 | 5,002 | |
| Forced text only in its longest token, or one that goes beyond it | 216 | 7 | 4,815 | kept |
| White space before a comma that must come is on trial | 209 | 5 | 4,951 | Not kept. A quarter more trials were dropped, and four times as many on records. Each costs a trip. |
| Of keys, only the first required one that is due is usual | 204 | 7 | 4,963 | kept |
| Any required key that is due is usual | 193 | 4 | 5,014 | Not kept. We had guessed that a choice would help. |
| Only the first that is due, and an empty object is not driven to a key | 198 | 7 | 4,679 | Not kept. It also lost values on the traps. |
| Both that were kept, and forced text with no look at the scores | 211 | 6 | 4,907 | Kept, unless it ends inside a word. With the scores: 213, 7 and 4,792. |

Only the choice among required keys differs by more than the seeds do. So the other choices were made by principle. An optional key before a required one is no longer usual, since `{"file":` must not become `{"force": true`.
Forced text ignores the scores, since it is then a draft that is always right. The longest token is what saves the 1.7B its tokens: its code fence becomes `{"`, and it then writes no indentation.

We also tried never to drive a model to `[]`. That gained 3 values of 917, and a model that is always refused would never end a schema that holds itself. It was not kept.

**A mistake of the prototype's, and of our first version.** Rule 3 knew only strings and numbers. But `],` is one token, and when its comma is refused the next best may be `,`, which adds an item. Now the last value that the token finishes is kept, whatever its type.

### The two costs

*Tokens.* The 360M indents by itself, and two thirds of its answers are valid as they are. Any rule that took its white space away would change its context, and so its values: with forced spacing, the prototype changed 28 documents of 127.

*Values, when the schema is not shown.* Of the 15 answers of the 1.7B's that we read, 11 had lost an optional value. Mostly the model had begun a key of its own, and the old grammars drove it to a declared one, which was sometimes what it meant.
The same driving invents four to fourteen times as many values. A lost value does less harm than `"recursive": true`, so this stays. Show the model the schema, or require the key.

## Against the validator

`experiments/schema_suites.py` reads each test's value in random spellings, with `format` and the rule on undeclared keys set aside. jsonschema-rs is the judge, as it is of finished answers.

| | schemas | valid, refused | invalid, taken | … under a keyword that is passed over |
|---|---|---|---|---|
| The official suite, 2020-12 and draft 7 | 611 | 0 of 25,500 | 6,000 of 17,600 | 5,920. The rest refer to a draft's own schema. |
| jsonschemabench's real schemas | 11,221 | 0 of 13,265 | 336 of 23,605 | 328. The rest are under a lookahead or an inner `$schema`. |

Of 11,221 walks of random usual bytes through those real schemas, 208 ended invalid, which is an error for the client. Five met a dead end. Four of those were keys that a pattern lets come only once, and are fixed. The fifth has four patterns that must hold together.
On 17,589 random schemas that allow something, no walk met a dead end. Our first version had 0.14%, and the prototype's scripted runs 0.5%. What closed them is a probe, eight levels deep and bounded in work, of whether a shape's required members have any value.
The seeded tests in `tests/grammar/` hold it to the validator both ways.

## Patterns

No library fitted, so there is a parser of our own, and partial derivatives (Antimirov, 1996), in 450 lines. The others were ruled out by what we know of their designs, and were not run.

| | why not |
|---|---|
| Python's `re._parser`, as in the prototype | It is private, and reads another dialect. |
| `regex`, with partial matches | It backtracks, and only a clock can stop it. |
| `interegular` | It builds the whole automaton at once, which can take any time. |
| llguidance's regexes | Their own limits do not bound them, which is why they need a helper process. |

A count stays a number, so `{400,100000}` costs what `+` does. The prototype unrolled counts, and gave up beyond 1,024 nodes.
For `\p{L}` the validator itself is asked, by bisection, once in a process and in 35 to 70 ms. Python's own tables would differ between two stages with different Pythons.
Beside a lookaround, jsonschema-rs lets `\d` and `\w` take all of Unicode's digits and letters. ECMA-262 does not, and nor do we.

`$ref` is resolved in 110 lines. The `referencing` library would have been a new dependency with a compiled part.

## A bound with no process and no clock

Work is counted in units of about a microsecond, and a token may take 200,000 (`grammar/work.py`). In the prototype, a cached result was free. Then a token that passed on a stage that had already tried it as a draft could fail after a failover, on a cold one.
Now each cached result remembers its cost, and is charged once to every token that uses it. So streams can share a schema, and its cache can be emptied at any time.

`tests/grammar/hostile.py` first had 27 costly schemas. The recognizer follows 21, and ends six with an error. The slowest single call took 0.2 s, and none held 32 MB.
Those were its writer's own. A second reader found work that was not counted ([H65](bugs/h65-unmetered-schemas.md)) and memory that was not ([H66](bugs/h66-recognizer-memory.md)), which is the weakness of counting by hand.

## Speed

On 424 real schemas with SmolLM2's vocabulary, on one core of a busy machine:

| | mean | median | 99th percentile |
|---|---|---|---|
| A token, the first time through a schema | 19 µs | 7 µs | 161 µs |
| A token, afterwards | 8 µs | 6 µs | 30 µs |
| A new schema | 0.4 ms | 0.25 ms | 2.1 ms |
| A refusal, under random scores | 0.17 ms | 0.13 ms | 0.7 ms |
| The same, with 262,144 made-up tokens | 0.9 ms | 0.9 ms | 2.1 ms |

A refusal took 0.53 ms at first, mostly in trying all 256 first bytes. States now say which few could be usual. What is left with a large vocabulary is one pass over the scores, inside a string. Sorting that vocabulary takes 0.25 s, once.
