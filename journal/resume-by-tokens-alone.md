# A resume by tokens alone guesses nothing

**A `resume` with no `system_fingerprint` is served only as far as its own tokens prove.** A replay proves the model. Nothing proves the room that the answer had, how its prompt was cut, or
how much of a tool call its client has. There Relay gives an error, and looks nothing up. So resuming depends on neither the accounts nor the roster.

## The problem

Three facts about an answer are not in its tokens. For each, two clients can send the same bytes and need different replies.

| fact | the two clients | what we did | how it failed |
|---|---|---|---|
| Its room | One began under this KV cache, and is owed `length` as it fills. One began under a larger, and is owed more. | Looked the answer up in the accounts, for up to 5 s | An identical request was taken for it ([W391](bugs/w391-tokens-alone-on-a-smaller-cluster.md)). The lookup had three bugs of its own ([H661](bugs/h661-shorter-request-failed-a-resume.md), [W662](bugs/w662-resume-took-a-shorter-requests-prompt.md), [H666](bugs/h666-resume-outran-its-line.md)). |
| Its prompt, under `truncate_prompt_tokens: -1` | One was cut to a small cache, and one was not | Kept each size in the roster, and refused if any would cut it | Another cluster's sizes were unknown. The first cut to each size needed most gateways, or got a 503 ([W75](bugs/w75-resume-of-a-cut-prompt.md), [H75](bugs/h75-resume-needs-a-fingerprint.md)). |
| Its part of a call | One version streamed arguments as they came, and the next holds them back | Assumed this version | The call's start came twice ([W1042](bugs/w1042-call-resumed-across-the-upgrade.md)). |

Our wrong guess was that a cluster could remember enough. It can only remember its own answers, and cannot tell those from identical ones.

## Options

| option | verdict |
|---|---|
| Demand the fingerprint of every `resume` | No. It is simplest, but the documents teach tokens alone, and most such resumes are in no doubt. |
| Keep the lookups, and add rules | No. No rule tells identical bytes apart. |
| Under `-1`, trust the replay | No. A few tokens often agree under both prompts, and the rest would then answer another prompt. |
| In a call, refuse only streamed chats, which alone go on inside it | No. It would be safe today, but one rule for all dialects is easier to state, and outlasts the next change to what a call releases. |
| **An error wherever the tokens do not say** | **Yes** |

Filling the KV cache ends with `cache_too_small`. A request with `-1` gets a 400. So does one in which a call has begun, until its answer has ended, since a call's end is held back until then.

## Cost

P26, P173 and P175 are narrower, and P174, the record of sizes, is withdrawn. Under `-1`, even a prompt that was never cut needs the fingerprint, which every chunk and every error's `committed` has.
In return no resume waits 5 s for the accounts, and no `-1` waits for a majority of the gateways. About 200 lines of source went.
