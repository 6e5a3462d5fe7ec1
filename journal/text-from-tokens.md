# Text from tokens, so that any gateway can resume a stream

**The problem.** The ring guarantees a request's tokens. But a client also gets text and a finish reason, and the
detokenizer has state of its own: half a UTF-8 character, or text that may yet become a stop string. Speculation
delivers one token at a time or fifty, depending on the load. And a resumed stream starts on a gateway that has seen
none of its tokens. Neither may change a character of the text.

**The choice.** Detokenize one token at a time, from a table of each token's bytes and Python's incremental UTF-8
decoder. Token ids are sent at once, and their text may lag. The text released so far is then a function of the tokens
so far, however they were grouped. To resume, a gateway feeds the client's tokens through again, and throws away the
text that they release.

The last token, the last held-back text and the finish reason travel in one event, so that a broken connection cannot
come between them. Property tests compare the result with decoding from scratch under every grouping, and with the
tokenizer. The table covers byte-level and SentencePiece vocabularies.

## What we ruled out, on paper

| option | why not |
|---|---|
| Decode each group of tokens, and search it for stop strings | Where a stop is found, and how many tokens are counted, would depend on the grouping, and so on the load. |
| Hold token ids back along with their text, so that the two always match | A stream with a stop string would not send its tokens as soon as they are verified. |
| The tokenizer library's own stream decoder | It waits while the text ends in a replacement character, so a run of invalid bytes is held without bound. It also gives no bytes for `logprobs`. |

## What it costs

One gateway process with 1,000 connections sent 10,100 to 11,100 events a second, of one token each, at 67 to 79 µs of
CPU time for each (four runs, one under a profiler). With four stop strings it sent 8,800, at 83 µs. The ring was
replaced by a stand-in that always had a token ready. The 32 cores had a load of 46 to 61, so an idle machine should do
better. Over a third of the profile was uvicorn's `send`.

## A wrong guess

A fixed limit of 4 MiB on request bodies looked harmless. One 4 MB request then took 3.1 s to tokenize, only to be
refused for its length, and took the gateway's peak memory to 960 MiB. The limit now follows the model's context, and
the bodies held at once are bounded too. [Hostile callers](hostile-callers.md) later found more of this kind.
