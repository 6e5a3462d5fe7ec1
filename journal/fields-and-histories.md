# One table of fields, and a history that is never refused

**Conclusion.** A request's own settings are strict, and its history is lenient. A setting is honoured, ignored and named, or refused with what to do, by one table (`front/body/fields.py`).
Any block or item in a history is put into words. A test walks the request types of OpenAI's and Anthropic's packages, so a field that they add is noticed at their next upgrade.

## The problem

Relay refused whatever it did not know, so that nothing was dropped in silence. For a setting that is right: the caller reads the 400 and changes the request. But a client sends its whole
history with every turn, and its user cannot edit it. Codex and Claude Code each open pictures with their own tools, and got a 400 from then on. Twelve requests that the vendors' schemas
allow were refused too. What was ignored was decided in four places, and some of it, such as `truncation` and `priority`, was not named.

## Choices

| question | chosen | not chosen, and why |
|---|---|---|
| Blocks that Relay does not know | Media become a sentence. Any other is shown as JSON, without its encoded and encrypted parts. | A model for each type: the two packages have over 60, and add more with each release. Dropping the block: the model then invents what the picture showed. |
| Unknown fields | Refused on a request, but named and ignored on a message. A message that has none of its usual fields is still refused, which catches `contnet`. | Ignoring all, as vLLM does: `temprature` would change an answer. Guessing at misspellings by distance: real notes such as `reasoning_text` are nearer to our names than `args` is to `arguments`. |
| What is named | Whatever asks for something that is not done. | Labels too, such as `id` and `cache_control`: every agent's request has them, so the header would say nothing. |
| How names are gathered | Each body keeps its own, and one walk collects them. | A collector in a context variable: it would also hear from the members of a union that failed. |
| Tools that are named by their type | Those that the client runs (`shell`, `apply_patch`, `bash`, the editor) are shown as functions, with schemas of ours. | Refusing them: a text model can call them. No trained model has been tried on our descriptions. |
| Half a character | An escaped lone surrogate becomes U+FFFD, and is named. | The same for a byte that is not UTF-8, which we did at first: a body in Latin-1 lost its accents ([W77](bugs/w77-latin-1-misread.md)). |
| `metadata.user_id` | Claude Code's is cut down to its device and account. | Ignoring the field: others use it to keep their users' caches apart. Removing only the session was tried first, but a real run showed a further field, for how it was started. |

## The picture that would still have ended the session

The first tests used a picture of one pixel. A screenshot is megabytes of base64, and a body was limited to 1 MiB at a context of 32,000 tokens, so the 400 would only have become a 413.
Routes with a history now take 32 MiB more. A helper's time and memory grew with the body, which would have given a hostile one 98 s. So bytes past the old limit count a sixteenth,
and the helper first checks that the body is within the old limit without its base64.

Through `/v1/messages` on a busy machine, the worst of three: a picture of 1 MiB took 17 ms, 5 MiB 46 ms, and 30 MiB 372 ms, or 1.5 s beside a lone surrogate. 30 MiB of base64 as text was refused in 0.7 s.

One tenant then sent such bodies on six connections, with the 31 MiB in a picture, a text file, `metadata`, a schema, a grammar or a tool's type. The gateway grew by 180 MB at most, and a
helper to 684 MB. Another tenant's worst chat took 0.21 s, against 0.04 s alone.

## Named is not enough

At first a field could be named as ignored though it changed the reply. [W79](bugs/w79-named-but-not-honoured.md) has those that are now honoured or refused.
What stays named is a wish about length or style, such as `verbosity` or a budget for thought: any answer is a fair one under it, and agents send them unasked.
