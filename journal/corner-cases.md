# Corner cases

The manual states each rule with one example. This entry keeps the finer points that a user seldom meets, so that whoever changes the code knows which behaviour is deliberate. Error messages and tests cover most of them.

## Fields

- A special token's text stays text in any string of a request, whole or in pieces. So does that of any added token that is a mark, such as `<think>`. An added word, such as `COVID-19`, stays its token.
- `max_tokens` reserves nothing. An output that fills `max_model_len`, as that stood when it was admitted, ends with `length`. A ring that has been down for 25 s does not count towards `max_model_len` while another serves.
- Responses' `prompt_cache_options.prewarm` only fills the cache. A `suffix` of `""` is the end of a file. A budget for thinking of 0 turns thinking off.
- Choice 0 uses the request's seed itself. Of Claude Code's `metadata.user_id`, only the device and the account name the tenant.
- Stop strings match in all that the model writes, also in a thought, a call or Harmony's headers.
- Log-probabilities are the model's own, before any sampling field. `rank` is null outside the likeliest, and `prompt_logprobs` is not for streams. Responses has them for the tokens of its text, and keeps each as 512 bytes until its end.
- `usage.completion_tokens_details` counts the tokens of `prediction` that did and did not appear in the output.
- `return_hidden_states` needs a completion with `logprobs` and at most 512 tokens. `logprobs.hidden_states` is base64 of a signed byte for each unit of width (`backend/feedback.py`).
- A feature that is switched off, such as `"best_of": 1`, is accepted. `X-Relay-Ignored` names at most 32 fields. `bad_words`, `audio` and `cache_salt` get a 400, and so does a body that is not UTF-8.
- A temperature in the request or the override outranks `do_sample: false`, and an override of `null` lifts `max_new_tokens`. Give `relay reference` and `relay bench` the cluster's override too.
- Infill and `/completion` have llama.cpp's `n_indent`, and infill its `input_extra`. Unlike llama.cpp they never shorten their input. `/completion` takes one prompt.

## Conversations

| in a history | the model sees | `X-Relay-Ignored` |
|---|---|---|
| a text file or document, a search result, a refusal | its text, under its title | |
| a picture, a recording, a video, a PDF or another file | that one was there, and that it cannot see it | its type, as in `messages.image` |
| any other block or item, such as a hosted tool's call | its JSON, without what is encoded or encrypted | its type |
| a client's own field on a message | nothing | its name, but for common ones such as `id`, and a `status` that tells of no failure |
| half a character, such as `\ud83d` | U+FFFD | `invalid_unicode` |
| an item or system message that changes the tools, the effort or the format | the changed setting, from the prompt's start | |

No message, call or tool is left out of a prompt in silence. If a template refuses a conversation, or drops a part of it,
the conversation is reworded as little as will do: each call in a turn of its own, neighbouring messages of one role
merged, a system message that has no place given to the user, turns that do not alternate written as they are, a result without its call
given to the user, an empty reply left out, or the tools described in plain words. If nothing will do,
the request gets a 400. Whether past reasoning is shown is left to the template.
Each result is shown directly after its own call. If a template drops a part of a tool's schema, the whole schema is added to the tool's description.
A message's `name` that it drops is named in `X-Relay-Ignored`. A message with calls cannot be continued.

**A new message keeps the cached prefix,** as far as the template does: many drop a turn's thoughts when the user speaks again, and Mistral's move the tools to that turn.
A late system message that the template would refuse or move goes at the end of the result or the user's message before it. After a reply, it is the user's.
Claude Code's reminders beside a result go at that result's end.

## Tool calls

| the template writes | as do | |
|---|---|---|
| `<tool_call>{"name": ..., "arguments": ...}</tool_call>` | Qwen 2.5, Qwen 3, Hermes, SmolLM3 | |
| `<tool_call><function=...><parameter=...>` | Qwen3-Coder, Qwen 3.5 | Values are typed by the tool's schema. |
| `{"name": ..., "parameters": ...}` | Llama 3 | Parallel calls in the history are shown one at a time. |
| Harmony's channels | gpt-oss | One call a turn. The `analysis` channel is the reasoning. |
| `<tool_call>name<arg_key>...` or `<invoke name=...>` | GLM-4.5 to 5, MiniMax M2 | Values are typed by the tool's schema. |
| a name and JSON, between special tokens | DeepSeek V3, V3.1 and R1, Kimi K2 | DeepSeek's tools are described in the system message. |
| `[TOOL_CALLS]` | Mistral, from Nemo on | Past calls get ids of the kind that the template expects, as Kimi's do. |
| anything else, or no tools | SmolLM2, Gemma 3, the toy | The tools are described in the system message, in the first format. |

A call's id is a function of the request. Under `auto` a name is never guided, so that a quoted example cannot become a real tool's call. Beside a `strict` tool, another's arguments are any JSON object.
Under `allowed_tools` an unknown name is left alone. Beside a constrained answer, a call that names no allowed tool is taken back, and the model answers.
What opens like a call but names no tool comes back as text. A call in JSON may lack its closing mark.

Some irregular calls count, but only if the model itself ends its turn directly after them:

- Several calls inside one tag, in a list or one after another.
- Calls that end a thought which was never closed. Any other call inside a thought is only reasoning.
- Parameters in tags with no tag to close them, if another call follows, or if they are all that the tool requires. If it requires none, they must be all that it declares.

The formats themselves set these limits:

- A value may hold the marks that close its call, and only the rest of the output shows this. So calls, and any text after the first, are sent when the output ends. A stream has keep-alives meanwhile.
- A chat names its first call at once if the tool has `required` parameters and is not `strict`, under which clients list optional ones too. That call has only `{` for arguments until it is whole, and keeps that if it is cut. A cut call of any other tool is left out, since a client could repair and run it.
- In a streamed chat, each call has a chunk to itself. Under `return_token_ids` one chunk may hold several calls and text, so that no break comes between tokens and what they released.
- In the formats with tags, a closing tag ends its value only if another mark of the format follows it. So a file may hold `<parameter>` and its `</parameter>`. A closing tag that neither ends the value nor was opened in it is an error.
- Where a guided value may have been cut at such a mark, the request ends with `invalid_output`. So may a forced call in tags that over 64 tokens of prose follow.
- Prose after a call fails it if it could be the rest of such a value, as `{a: "b", c: {d: "e"}}` at the end of a line could.
- A value that holds those marks and then opens another call, or is never closed, is letter for letter a call that ended there. Likewise, a whole call that an answer only quotes is a call, so have a person confirm one that can do harm.
- The formats with tags write `"12"` and `12` alike, so it arrives as 12 if its parameter allows both. Give each parameter one type. A value whose schema names no type is a string if it has white space around it, as `\n["a"]\n` has.

Some models think even when asked not to. That comes back separately too, unless a schema or a forced call makes them answer at once.

## JSON

An array that the model would close under its `minItems` is continued, and `steered` shows where. Whether an array that could end goes on is always the model's choice.

A string or number counts as ended once the model has gone on as in JSON: into the key that is due or to another's colon, past the next item, or to a closing bracket. After a string or a call, the rest of that bracket's line must have no quote.
So `"echo "hi""` and `1,000` fail. A bare quote that such text follows, as in `"a"}` and a raw line break, is byte for byte the end of its string, and is taken for that.

**`steered` lists the tokens that Relay chose,** by their offsets in the output, counting any that were resumed. It is empty if the model wrote all by itself.
A token is listed even if it only keeps the valid part of the model's, as `"` does of `",`. A reply with no guided JSON lacks the field. That includes one under a `regex` or a `grammar`, which mask the draw, so that the model's own is not known.

| | whole | streamed |
|---|---|---|
| completions and chats | `choices[].steered` | each chunk has its own tokens' |
| `/completion` | `steered` | likewise |
| Responses | `steered` | in the last event's `response` |
| Messages | `steered` | in `message_delta` |

A resumed reply lists only its new tokens. An error's `committed.steered` has all so far, with any that `resume.steered` brought.

Relay goes on as Python's `json.dumps` would. A token that may yet be taken back, as in an optional key or after a value's end, is *tentative*, and is sent once it stands.
Relay adds no optional key, unless the object is empty or under its `minProperties`. So **describe the schema in the prompt:** a model that has not seen it fills only those optional keys that it guesses.
`top_p`, `top_k` and `min_p` apply to the model's own draw, before the schema.

A finished answer is checked against its schema, and if it fails, the request ends with `invalid_output`. So does one that can no longer become valid, as where two patterns contradict each other midway.
These are enforced only by that check:

- `not`, `if`, `uniqueItems`, `contains`, `propertyNames`, `dependentRequired`, `dependentSchemas`, `dependencies`, `unevaluatedItems`, `unevaluatedProperties` and `$dynamicRef`
- that no more than one branch of a `oneOf` matches
- a pattern's lookarounds, `\b` and back references, and all of a pattern that has flags
- unions of over 512 alternatives, other than lists of values
- a schema's patterns beyond 65,536 characters in all, or beyond 8 different classes such as `\p{L}`

The check covers the formats above, a tool's undeclared parameters, and any keyword that is newer than the draft in `$schema`.
An answer that one of the request's stops cuts short is not finished. If that leaves a bare number which the schema does not allow, such as the `3` of `3e3`, it ends with `length`.

A schema may use older words, such as `"required": true` on a property or OpenAPI's `nullable`, and JavaScript's lenient patterns, such as `[\w-.]`.
It gets a 400 if it is otherwise valid in no one draft, plainly allows nothing, has a `$ref` to another document, or has over 40,000 subschemas. Its integers are exact at any size, and its decimals are read as doubles.
One that takes too much work for a token, about 0.2 s, ends its stream with `grammar_too_costly`.

A schema in Lark's `%json` is `llguidance`'s, with one spelling and one order of keys. It gets a 400 for a number that would be rounded: most integers from 2^53 on, and most decimals of 17 digits.

## Errors and resumes

- Text can lag behind its tokens: half a character, or what may become a stop string, is held back until it is settled.
- An error that is not streamed has any `logprobs` and `prompt_logprobs` so far beside `committed`. With several choices, `committed` is the first one's, and `choices` has each one's `seed` and `committed`. Each of `committed.tool_calls` has its `id`, `name`, `arguments` and `finished`.
- An invalid answer or call is worth a retry only if it was not streamed, had no `seed`, and had a temperature above 0.
- The wait before `cache_too_small` is `--stall-s` if that is under 25 s, or if a ring lacks a machine. A resume that no longer fits gets a 503 with that code, as does a new request that a shrunken ring would hold once it is whole.
- If the KV cache could end an answer before its `max_tokens`, the fingerprint ends with that cache's size, as in `_cut8192`. So a resumed answer ends with `length` no sooner than the first would have.
- A resume whose tokens take over 20 s to generate again gets its 200 and keep-alives meanwhile.
- A stream that ends among its prompt's scores has their count in `committed.scored_tokens`, and its resume needs the fingerprint. A Response with log-probabilities generates again the tokens since its last text, to score them.
- A resumed chat stream goes on inside a tool call. Every other reply sends that call again whole, under the same id.
- For 15 s after a coordinator's loss, a new request waits and gets no 503. One that comes as its ring fails is queued or refused in about 4 s. With a `--max-queue-s` of 25 or less, no request gets a 200 and then `full`.
- A helper that has not prepared a request in five times its limit is replaced. If the next does not answer either, or a turn takes a minute more, the request gets a 503.
- A coordinator allows a tenant twice a front's choices and prompt tokens, over all its fronts, and counts a prompt once for each choice. `python -m tools attack` [tries the limits](hostile-callers.md).

## Clients

These ran against `relay up`: the OpenAI SDK 3.77, the Anthropic SDK 2.25, Vercel's AI SDK 6.0, LiteLLM 1.116, aider 0.86, aiperf 0.13, and lm-eval (`experiments/operators/peers_clients.py`).

`python -m experiments.coding_agents` runs Codex 0.177, opencode 1.19, Qwen Code 0.15 and Claude Code 2.1, unmodified, against Gemma 3 270M on four cities. Each gets a tool call, runs it, sends the result, and gets the next turn.
The call is forced: so small a model cannot choose one, so a proxy narrows the shell tool to one command and sets `tool_choice`. With `--picture`, Codex and Claude Code open a picture instead.

- An agent's first request is over 7,000 tokens, and Claude Code's is 17,000 of the toy's. Claude Code assumes a context of a million unless it is told, and at 32,768 it summarised its history every few turns and then gave up. Qwen Code learns of the context's end from a 400, and recovers.
- With rows made slow (`--layer-row-us`), Codex waited 33 minutes for its first turn, opencode 24 and Qwen Code 36, and each went on. Claude Code was not tried so.
- aider sets no limit on output, and the toy seldom stops. Give it `extra_params: {max_tokens: 40}` in `.aider.model.settings.yml`.
- With `HF_HUB_OFFLINE` set, aiperf fails to load a tokenizer from a folder. It counts output by tokenising the text again, so its counts differ by a few.
- `relay.client` leaves a gateway that sends no status for 40 s, or nothing more for 15 s, and passes over those that would write other tokens. It heeds `http_proxy` and its kin, except on loopback.

## Keys

- `relay keys revoke -` reads keys or ids from standard input, one a line, and so also ends a key that is only in some gateway's file. For that, give the key itself: an id that the cluster lacks is an error. So is a key of the cluster's, or one that begins `sk-` or `relay-`, with a prefix from grep or diff.
  `--tenant NAME` and `--not-in FILE` show what they select, and revoke it only with `--yes`. The second spares admin keys.
  They first ask most gateways for their keys. If too few answer, they revoke those that are known, and exit 1.
- A key never changes its tenant. `import` adds nothing if the file has a revoked key, or a known one under another tenant, and names those lines.
  If two gateways import one key at the same time, the earlier tenant holds.

A key that most gateways have not confirmed is never printed. Each run of `relay up` has the keys of earlier runs in its state folder.

A gateway with `--api-keys` goes on only through gateways whose files list the same keys. While its file is missing it takes none of its keys. A stream whose key is deleted from the file goes on, even if it moves.
If the file ended with a line break at the start, or was then half written, a new last line counts only once it has one. A start takes a last line with no line break, since many tools write none.

The file is UTF-8, with `KEY TENANT` or `KEY` on each line. A `#` that begins a word begins a remark. A key is 16 or more characters of printable ASCII, with none of `, ; " '` or a
backtick, and `=` only at its end. It does not end with `:`, begin with `//`, or stand in `[]` or `<>`. A tenant is one word of up to 128 characters, with none of `# , ; "`.

Any other line stops a start or an import, which names its number. In a later edit it gives no key, and the other lines count. So do these:

| line | example | do |
|---|---|---|
| It begins with a plain word, a short number, a date or a column's name. Such a key is refused even if it is already stored. | `Production keys`, `api_token owner` | Put `#` before it, or choose a real key |
| It begins with joined words, none of them `sk`, `key`, `token` or `secret`, and stands above a generated key. A running gateway keeps one that it has already. | `acme-corp` | Put `#` before it, or if it is a key, move it to the end |
| Its second word looks more like a key than its first | `acme 550e8400-e29b-…` | Swap them |
| It has `:` or `\|` in place of the space | `KEY:acme` | Use a space. If that is all one key, add a tenant. |
| It lies between `/*` and `*/`, or `<!--` and `-->` | | Put `#` before each line |

In a flood of callers with no key, a new connection, or a key's first request from the flood's address, can wait 2 s or more.

Each gateway has the digests under `keys/` in its state folder, and each worker an encrypted copy. A gateway whose copy is old, lost or damaged gets it back
from any of them as it [catches up](../docs/operate.md#catching-up). One that is running writes such a file again within seconds. On a full disk a change holds from memory, but that gateway does not count towards confirming it.
Each file, and `roster.json`, has a checksum. A start sets a damaged one aside and says so. If that was the only copy, repair it, delete its `checksum` field, and put it back.
If a gateway's agent hangs, the gateway hears of changes from the other gateways' agents.

## Weights

**When tenants wait,** they start in proportion to their weights. Weights of 4 and 1 got tokens at 4.4 to 1 on a ring full of prompts, 3.6 with a full KV cache,
and 4.0 on one full of streams (`python -m experiments.tenants shares`, one run each, on three cores).

**When all are running,** a heavier stream gets more drafts. That is all: none is held back for it, so none falls under the speed of speculation off.
A tenant with most of a ring's streams gets drafts as if it had only as many as the rest, unless it is heavier than all of them.
For one tenant of weight 4 among 200 streams of `steady`, in virtual time (`python -m experiments.tenants.virtual`):

| its streams | 5 | 10 | 20 | 50 | 100 |
|---|---|---|---|---|---|
| its median speed over the others' | 1.41 | 1.24 | 1.42 | 1.24 | 1.31 |
| that of the same requests, with no weights | 1.09 | 0.95 | 1.10 | 0.96 | 1.02 |
| the share of their speed that the others keep | 0.98 | 0.96 | 0.94 | 0.90 | 0.88 |

A greater weight gains it little more, and mostly slows the others.

## Limits and usage

- An open stream keeps to the limit on tokens that it began under, unless that is raised or removed. It slows to a token a second at the least. No limit refuses a stream that a front carries to another coordinator.
- After a `resume` gets a 429, new requests leave room for it until 5 s after its `Retry-After`. One that is larger than the limit breaks the bound of 1.3 in its minute, and its tenant then waits off the debt.
- A request waits 0.3 s for a place under `--max-streams`, so that a stream which has just ended does not get it refused. In `x-ratelimit-*`, `requests` are streams.
- Through three gateways, four greedy tenants got 1.0 to 1.1 of their limit in each minute, and one never had more than its five streams (`python -m experiments.tenants limits`).
- A gateway with a wrong clock counts its requests under the day that it shows. A request that several coordinators served goes under the earliest of their days.
- A gateway that is down has its last two seconds missing until it is back. One that can save usage on no disk keeps it in memory, and raises `RelayUsageUnsaved`. If it is then stopped, it says how much is lost, and exits with 1.
- A front that is removed while it serves has 20 s to save its counts. If it hangs, or fell silent with requests open, the removal needs `--force`. If a gateway's agent hangs, stop the machine before removing it.
- `relay usage` exits with 1 even without `--strict` if a gateway holds usage that no disk has taken. After `relay remove --force`, totals no longer name that gateway as missing.
- A backup has all that the gateway held a few seconds before it began. Copies between gateways wait while a long read keeps `accounts.sqlite-wal` over 32 MB.
- With 1,000 tenants on three gateways for 30 days, `accounts/` has 20 MB, adding it up takes 1.3 s, and copying it to an empty disk 3 s (`python -m experiments.tenants.usage_logs 1000 30 10000`, on a Xeon).
- A caller's `X-Request-Id` may have 256 printable ASCII characters. A short prompt's wait includes the trip of its first token. A coordinator that is killed loses its count of a stream's drafts and rings. A span has the children `queue`, `prefill` and `decode`.

## Models and drafters

- White space in a template counts as it does in `transformers`. A byte order mark and Windows' line ends change nothing, and a model's JSON that gives one field two values is refused.
- `--quantize` leaves a mixture's routers as they are. A draft model's large matrices of floats always become `int8`, since drafts decide no token.
- The 8-bit KV cache takes keys' biases out first, which is tested only on random weights. It is refused if they are still too large, or if heads are not a multiple of 16 wide.
- Nothing shows whether weights beside a LoRA adapter have it merged. If they have, serve the folder of `hf download ID --exclude 'adapter_*' --local-dir FOLDER`.
- A new quantized type is a function in `backend/formats.py` that takes its blocks apart, and its size in `model/stored.py`. Its kernels are generated from that.
- Of several siblings the smallest is taken, and a head's name must have the model's size. One that was found never lowers `max_model_len`, and a cluster with several gateways does not take up a new one at a mere restart.
- A Hub sibling is at a pinned commit, and is never fetched offline. If it is over 10 s later than the model, it drafts from the next start on.
- A head for a model of another size is refused, and one for another model of the same size only drafts badly. `--drafter`, or a distilled drafter beside the model, takes the place of a head or sibling that was not named.
- A head reads the last 256 tokens of a prompt, and a sibling the last 1,024, or [fewer](ledger.md). After a prompt of 4,000 that [cost a sibling](heads.md#how-the-states-come-back) up to 8% of its hits. One that does not pay rests, and is tried now and then on one stream.
- `relay distill` keeps two bytes a token for each unit of the model's width in `TMPDIR`, in at most 60% of its free space. `--corpus` supplies two thirds of the texts, and files that are not UTF-8 are left out. With `--url` its tenant is `relay-distill`.
- Room for a drafter that is yet to be distilled is kept only once the ring holds 524,288 tokens. A cluster that is started afresh with the file in place makes room for it. A file that is damaged, or was fitted to other weights, is logged and passed over.
- A distilled drafter names the commonest tokens, and any others that the same tenant's text has lately held. It corrects itself from the final states of the request's verified rows, and nothing of that outlives the request's KV cache.
- After other layers than it was fitted to, a drafter works less well: the toy's hit rate falls from 0.74 to about 0.6. A new cluster gives the first stage those layers if no other stage gets 5% slower by it.
