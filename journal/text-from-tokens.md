# Text from tokens, so that any gateway can resume a stream

*The choice.* Text is a function of the tokens, however they were grouped, so any gateway can resume a stream.

**The problem.** The ring guarantees the tokens. A client also gets text and a finish reason, and those
have state of their own: half a character, or what may become a stop string. Speculation delivers one
token or fifty at a time, and a resumed stream starts on a gateway that has seen none of them. Neither
may change a character of the text.

**Options.** Only the last was built; the others were ruled out on paper.

- Decode each group of tokens and search it for stop strings. Where a stop is found, and how many tokens
  are counted, then depends on the grouping, which depends on load.
- Hold token ids back along with their text, so that both always match. A stream with a stop string
  would then not send tokens as soon as they are verified.
- The tokenizer's own stream decoder. It waits while the text ends in a replacement character, so a
  run of invalid bytes is held without bound, and it gives no bytes for `logprobs`.
- **A table of each token's bytes, Python's incremental UTF-8 decoder, and one token at a time.** Ids
  leave at once and text may lag. The released text is a function of the tokens so far, so resuming is
  taking the client's tokens again and throwing away what they release. The last token, the last
  held-back text and the finish reason travel in one event, so no break can come between them.

Property tests compare it with decoding from scratch under every grouping, and with the tokenizer. The
table covers byte-level and SentencePiece vocabularies, which is all that Llama and Qwen2 use.

**What it costs.** One process, 1,000 connections, one token an event, with a stand-in for the ring that
always had a token ready: 10,100 to 11,100 events a second (four runs, one under a profiler), at 67 to
79 µs of processor time each; with four stop strings, 8,800 and 83 µs. The 32 cores had a load of 46 to 61,
so an idle machine should do better. Over a third of a profile was uvicorn's `send`.

**A wrong guess.** A fixed 4 MiB limit on bodies looked harmless. One 4 MB request took 3.1 s to tokenise,
only to be refused for its length, and the gateway's peak memory was then 960 MiB. The limit now follows
the model's context, and the bodies held at once are bounded too.
