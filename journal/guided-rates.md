# What deciding by position costs

**Under the SDK's `parse`, SmolLM2-360M succeeds about 0.95 as often as on 0.6 (`1dd3a480`), which is the target with no margin.** On 100 held-out requests it succeeded
87 times against 90, or 0.967. With two other sets of seeds the ratio was 0.947 and 0.936, and over all three it is 265 against 279, or 0.9498.
**Forced calls fell from 58 of 60 to 17 and 19.** With `steer`, 97 of the answers and 59 of the calls succeed.

## The problem

[Deciding by position](guided-by-position.md) turns repairs into errors. Its prototype looked free on a record whose keys were `name` and `city`, and then failed 8 of 8 with keys
that a model cannot guess. So the price had to be measured on requests as users send them, by someone who had not written the change.

## How it was measured

```sh
relay serve HuggingFaceTB/SmolLM2-360M-Instruct --draft-model none &
python -m experiments.guided_rates held-out --first-seed 0
```

Each request is a pydantic model that the OpenAI SDK makes into a strict schema, with nested objects, lists, labels, optionals and numbers. No prompt shows the schema.
The default temperature of 1, 0 and 0.3 take turns, with 400 tokens at most and no retries. Success means that `parse` returns an object, whose values may still be wrong.
The texts are model-written. A run takes half a minute on five cores of a Xeon Ice Lake, 2.8 GHz. Other seeds leave the greedy third unchanged, so runs are not independent.

## Every run

| requests | first seed | 0.6 | first version | with three bytes of a key | with `},` as an end |
|---|---|---|---|---|---|
| 90 for development | 0 | 85 | 83 | 85 | |
| | 1000 | 83 | | 82 | |
| 100, held out at first (`spent`) | 0 | 96 | | **90** | |
| | 1000 | 96 | | 92 | |
| | 2000 | 89 | | 88 | |
| the same, once their failures had been read | 3000 | 93 | | | 88 |
| | 4000 | 89 | | | 88 |
| | 5000 | 91 | | | 89 |
| 100 new ones (`held-out`) | 0 | 90 | | | **87** |
| | 1000 | 95 | | | 90 |
| | 2000 | 94 | | | 88 |
| 60 forced calls | 0 | 58 | 17 | 17 | 17 |
| | 1000 | 58 | | 19 | 19 |

**The first held-out set missed the target,** at 0.938. In five of its ten distinct losses the model wrote `},` and ended its turn, which counted as doubt though nothing can have been left out.
That was fixed, and so a new set was written. Nothing was changed for the new set's failures. It was run again after a bracket was let end a number at once, with the same counts.

Most of the loss is at temperature 1, which `parse` gets by default: 84 against 92 over the three held-out runs. At 0.3 it is 88 against 91, and greedily 93 against 96.

## What the model does

These count the 85 development answers that 0.6 delivered, by comparing each token with the model's draw under no grammar.

| the model draws | answers | 0.7 |
|---|---|---|
| Its own closing quote, in a token that goes on wrongly, as `",` after the last key | 33 | keeps the quote, and chooses the rest |
| A comma after a number, where a bracket is due | 18 | closes, once the text shows that the number has ended |
| A closing bracket while keys are missing | 25 | goes on to the next key |
| A quote where a number is due | 35 | writes a space, and the model then writes the digits |

In 53 of the 85, the token that ends a string or a number is refused. So a rule that asked for the model's own *token* there, and not its own *mark*, would have failed most answers.

The losses that remain are mostly what the contract asks for: `100%` for a number, a bare quote or a raw line break in a string, and a missing comma between items.
In others the model begins a list's first item wrongly. 0.6 often closed that list empty; now the model must write an item, and may ramble or loop.

Of the 43 calls that fail, six have whole arguments and then `},` for the call's own bracket. Nearly all the rest write a value of the wrong type, such as `"2"` for `2`, a wrong key, or too many or too few members.
Some that 0.6 delivered were inventions: asked to show a file, the model began an object as the `amount` of `convert_money`, and was driven on to convert 100 dollars.

## Is the report true?

- In 250 replies, `steered` was exactly the positions at which 0.6's decoder, with no grammar, draws another token.
- Of 43 prompts to copy some JSON, 33 were answered validly with no schema. All 33 had the same tokens with it, with or without `steer`.
- 12,000 random models over SmolLM2's vocabulary, judged by a separate lexer, had no token replaced inside a string, a number or a call. With `steer`, that lexer finds 1,661 in 1,000.
- 26 requests, of which 8 fail, had the same `steered` whole and streamed, in chat, Responses and Messages. In chat their tokens were the same too, also without speculation, after a resume, and while each stage and a core were killed.

## Wrong guesses

- The development set's 85 against 85 seemed to settle it. It had few cases of `},`, and a set of 90 cannot tell 0.95 from 1.
- Fixing half of the first set's losses seemed to leave a margin. On new seeds that set gives 0.97, and the new set 0.95.
