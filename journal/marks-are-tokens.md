# Marks are tokens

**Where a vocabulary has a token for a tag, only that token is the tag.** Ordinary tokens that spell it are text. The one exception is a thought that ordinary tokens opened, which they may also end.

## The problem

Relay gives a model a client's `</think>` or `<tool_call>` as ordinary tokens, so that no message can forge a turn. The model copies them in that form, and writes the tags that it means with one token each.
We then threw that difference away, and matched characters ([W420](bugs/w420-quoted-call-is-a-call.md), [W3011](bugs/w3011-thought-ended-at-a-mention.md)). Our tests used the toy, which has no such tokens.

## How it works

A tag's token holds the whole tag, so the token that wrote its first character decides. `tag_tokens` lists a vocabulary's tags once, for all three readers.

| reader | what it does |
|---|---|
| The parser | `Choice` tells the `Scanner` where such tokens begin in the text. Every reader finds its marks through that scanner. Places in the text are not disturbed by stop strings that hold text back, and a resume replays them. |
| The recognizer | An ordinary token's `<` or `[` reaches the states as an `int` of a subclass. It is the same byte to a JSON string, and only the states that match marks ask `is_quote`. A forced call is never driven to spell a tag. |
| Lark | The recognizer's states follow the thought, and llguidance is shown only its opening and its end. |

Qwen3-Coder and MiniMax may begin a call at `<function=` or `<invoke`, which have no token. So after a quote of their outer tag, those are quoted too, until the quote closes or the real tag comes.

## What lost

These were weighed by reading the code, and were not built.

- **Another byte for a tag's token,** as llguidance has for special tokens. A tag's token inside a JSON string must still count as its characters for lengths and patterns, so every state would have had to know.
- **Refusing a quote at its last byte.** It needs no marked bytes, but a forced call that has begun to spell a tag then has no way on.
- **Token ids in the Lark grammar.** The bound on forced text runs the same grammar over single bytes, where a tag inside a client's text and a tag that ends a thought would need different letters.
- **Accepting a spelled tag wherever nothing else can come,** such as after a call's JSON. Text after a stray quote looks just like that, and one rule is easier to hold in three readers.

Our first guess was that only opening tags mattered. A value in GLM's format ends at `</arg_value>`, so a file that quotes that tag was cut or refused too.

## What is left

See [the limits](limits.md#a-quoted-call). We had not foreseen that a model also copies the spelling into calls that it means ([W3280](bugs/w3280-calls-as-text-are-copied.md)).
A value that quotes a whole call can still fail ([W3282](bugs/w3282-a-value-that-quotes-a-call.md)).

## On a trained model

With SmolLM3-3B at temperature 0, both questions that quote a call now give text, and both thoughts that mention their end go on, also under a schema. All of 12 real calls arrived:
four requests, each under `auto`, with a strict tool and under `required`. Six of those calls had a tag inside an argument. The other formats were tested only with scripted tokens.
