# Five dialects, one request path

**The problem.** We tried five coding agents against Relay, and all failed on their first request. Between them they
speak three APIs (OpenAI's chat and Responses, and Anthropic's Messages), and editors speak a fourth, llama.cpp's
infill. With plain completions that makes five *dialects*. Each needs tool calls or streaming events of its own, and all
need the same limits, failover and prefix cache.

**The choice.** Chat is the one real path for conversations. Responses and Messages rewrite their bodies as a chat, and
infill as a completion. On the way back, one parser turns the model's text into five kinds of delta (reasoning, text, a
tool call's name, its arguments, and its end), and each dialect only formats those. A test checks that one conversation
gives the same prompt in all three.

## Parsing tool calls as they stream

| option | why not |
|---|---|
| The `renderers` library | It parses finished lists of tokens, so a call that writes a file would arrive all at once. It also replaces each model's template with its own Python, which rules out `--chat-template`. We read it and did not run it. |
| The response parser in `transformers` | A large dependency for a gateway, and the ordinary way to install it is with PyTorch. Not run. |
| Parse all the text again at each token, and send the difference | Quadratic, on the event loop, in a length that a caller chooses: the fault that [we had just fixed](hostile-callers.md). |
| **A generator that is sent one character at a time** | Chosen. |

The parser reads like one that has the whole text (`yield from scanner.until(...)`), and it cannot know where the chunks
were cut. So the same calls come out however the tokens arrive, by construction. That matters more here than elsewhere:
speculation commits a different number of tokens in each run, and `resume` replays them. A call's id is a hash of the
prompt, the seed and its number, for the same reason.

Each model writes tool calls in its own format, which we infer from its chat template. Of the 82 templates that
llama.cpp ships, those of Qwen 2.5, Qwen 3, Qwen3-Coder, Qwen 3.5, Hermes and Llama 3.1 and 3.3 gave the very text that
`transformers` gives, for a turn with a call and its result, and took the first requests of Codex, Qwen Code and Claude
Code. Llama 3.2's differs by its date. Models with a format that we cannot read (Mistral, DeepSeek, GLM, gpt-oss) are
told of the tools in plain words instead, and will do worse than with their own. We had no model that was trained for
tools, so **no real model's own call has been parsed.**

## Three choices that could have gone the other way

**The chat template's date is fixed.** Some templates put today's date in the prompt. With a real clock, a stream
resumed after midnight would get another prompt and other tokens, with a 200. A model that is told the wrong date is the
smaller harm, and a request can set it.

**Special tokens in a message stay text.** Otherwise a user could forge a system turn. The usual defence is to tokenize
the pieces apart, which changes the tokens at the seams. But a tokenizer looks for special tokens before it normalizes.
So we break the text with two noncharacters that our normalizer removes, and tokenize the whole prompt once. Any other
conversation gets exactly its usual tokens.

**Some unsupported fields are ignored, and the reply says so.** Our rule was: honour a field or refuse it. But Codex
offers OpenAI's hosted web search in every request, so the rule shut Codex out. We first let it pass only when marked
offline, as in the request that we had captured; the first real run, with another sandbox setting, sent it marked
online. Now it is left out whenever the client has tools of its own, and a header says so. Capturing each agent's
request before writing the adapters saved many such rounds: namespaced tools, system messages in mid-conversation, and a
billing note that would have spoiled the prefix cache.

## Two faults behind one failing test

The test that kills a stage in the middle of a tool call failed with "grammar too costly", on a string of 320
characters. Our first explanation was a real fault, but not the cause. Copies of an `llguidance` matcher share one
lexer, which keeps every state that any stream has visited. A length limit makes new states for each character, so a
plain `maxLength: 5000` reached our limit of 20,000 after some 2,000 tokens, and the cached grammar then failed for
*every* later request. A lexer that fails is now replaced, and the output replayed into it.

The test still failed. Printing the library's own message, which we should have done first, gave another limit: we had
written an XML value as "so many characters, *and not* the closing tag", and a negation beside a count is expensive. The
rule now has no negation. The price is that a value has no `<` within its `minLength`, nor anywhere under a strict
`pattern`.

## The next turn

An agent sends its whole history again each turn, so the prefix cache decides how it feels.
`python -m experiments.next_turn` adds 212 tokens to a conversation of 7,800, on the toy and four cities. These are
medians of five conversations, with the worst in brackets, in one run at `76b8b3c`, beside other clusters (a load of
about 25 on 32 cores). A trip took 0.20 s, and the target is two trips plus the new tokens' cost.

| first token, s | next turn | target | the same prompt, uncached |
|---|---|---|---|
| chat | 0.25 (0.26) | 0.43 | 0.75 |
| Responses | 0.25 (0.25) | 0.43 | 0.75 |
| Messages | 0.25 (0.25) | 0.42 | 0.74 |

The first turn was a chat each time, so this also shows that the dialects share a cache.

## Scoring a prompt

`prompt_logprobs` could have been a second request whose *output* is forced to be the prompt. That needs no new message,
but moves at the speed of drafts. Instead the last stage samples at each row of the prompt as it passes, with only the
true next token allowed, and the scores ride with the first token. So they cost one pass, and any recovery simply scores
again.
