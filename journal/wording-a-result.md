# Wording a tool's result for SmolLM3

Relay shows SmolLM3 a past call after an empty thought, and its result after "The tool returned: ". That keeps the cached prefix ([T3082](bugs/t3082-first-result-rewrote-the-prompt.md)).
On 32 replies that played no part in the choice, 28 were right, against 22 in 0.7's wording. The price is that the model seldom thinks after a result.

## The problem

The template drops past calls, and shows a result as a bare turn of the user's. Neither it nor the model's card says how to mark one. Our first wording [often got no answer](bugs/w3270-no-answer-after-a-result.md).

## The candidates

These are SmolLM3-3B's replies with thinking on, under `--quantize int8`, within 450 tokens. A reply is right if its content has the result's fact and it makes no call, or if it makes the next call that the task needs.
The first set is the 8 cases that showed the bug. The second has 16 with other tools, of which 4 need another call. Half of each are greedy, and half are sampled and send a thought back.
All but 0.7's have the template's system message.

"Answer" adds to the result "Once you have the results that you need, answer in plain words." "Either" adds "Call a tool if the request needs another step. Otherwise answer it."

| thought before the call | result | of 8 | of 16 | what went wrong |
|---|---|---|---|---|
| None, in 0.7's system message | "The tool returned: " | 7 | 9 | 3 ran out of tokens; calls without tags |
| The client's (the first fix) | bare | 0 | | calls again, or answers inside its thought |
| The client's | "The tool returned: " | 2 | | the same, and invents the user's turn |
| The client's | `<tool_response>` | 0 | | the same |
| The client's | "The tool returned: ", Answer | 5 | | answers inside its thought |
| The client's, or else empty | `<tool_response>`, Answer | 6 | | the same |
| None | "The tool returned: ", Answer | 8 | | 6 of the 8 have a stray tag of a thought in their content |
| None | `<tool_response>`, Answer | 7 | 14 | stray tags; 2 of the 14 are an invented user's turn |
| Empty | bare | 6 | 14 | stray calls |
| Empty | `<tool_response>` | 7 | 13 | stray calls |
| Empty | `<tool_response>`, Answer | 8 | 9 | makes none of the 4 next calls |
| Empty | "The tool returned: ", Answer | 8 | 12 | the same, and says that it has sent an email |
| Empty | "The tool returned: " inside `<tool_response>` | 8 | 12 | answers inside its thought |
| Empty | "The tool returned: ", Either | 8 | 16 | |
| **Empty. Chosen** | **"The tool returned: "** | **8** | **15** | one next call is not made |

Of the last two, we chose the one that adds no instruction, and that shares its code with templates that know no tools.

## New cases

These were written after the choice, and ran on the weights as published, within 700 tokens, each greedy and with one seed. The chosen wording went through `/v1/chat/completions`.
0.7's was rebuilt and sent to `/v1/completions`, so only a call in tags counts as one there.

| cases | chosen | 0.7's | with "Either" |
|---|---|---|---|
| 20: parallel calls, an error, a sum, French, a later question | 17 | 17 | |
| 12 in tasks of two steps | 11 | 5 | 10 |

The check is crude: read by hand, one of the 10 is wrong, and so is one each of 0.7's 17 and 5. Of 0.7's misses, one was cut off in a right answer, and three were the right call without its tags.
The chosen wording twice left out a call that was due, and twice set an alarm again after the result "ok". The samples are small.

Under `/no_think`, 8 greedy cases of the second set gave 8 right. With int8, 0.7's wording and a bare result gave 7 each, and `<tool_response>` 6.

## Wrong guesses

- That the mark on the result was what mattered. Alone it gave 2 of 8, and the empty thought alone gave 6.
- That showing the model its own thought is safest, since it wrote it. It did worse than an empty one in every pair.
- That telling it to answer is harmless. It mends the 8 cases, but ends a task of two steps after the first.
