# W1: A faulty or cut tool call arrived as a valid call with other arguments

State: mended. But for outputs that are letter for letter those of a good call, a call is reported only if it is whole. Any other is the error `invalid_tool_call`, or is marked incomplete if the request's own limit cut it.

## How it showed

The model wrote `"rm -rf /srv/app/"old build""`. Anthropic's SDK showed `rm -rf /srv/app/` and `tool_use`, and OpenAI's the same with
`completed`. A call that end-of-text or a stop string had cut ended the same way.

## Cause

Replies were read with the lenient parser that is meant for past calls. No dialect asked whether a call had finished. The output's parser
also took JSON as whole once its brackets balanced, dropped members that it did not know, and closed a list of tags at any character.

## Fix

`Choice` decides the ending for every dialect. A call gets its `end` only if:

- the parser saw it closed as its format has it, with nothing left over. A stray `"}` closes JSON early, and only what follows shows that;
- its arguments are one strict JSON object, with no key twice (`tools/checks.py`);
- no value in tags runs on into the next parameter's tag.

Dialects act only on `end`, and pass the arguments on as they were written. Messages leaves out a call that `max_tokens` cut, and does not
stop its block in a stream. A stop string inside a call ends the reply as `max_tokens` would, since no dialect has another word for
incomplete; the reply still names the string. A custom tool's call must be exactly one string.

What opens like a call but never names a tool is still text.

## Test

`tests/gateway/test_call_delivery.py` cuts calls of all twelve formats at each character and each token, deletes each character, and inserts
`"`, `}` and `"}` before each. The official SDKs read each reply in three dialects, streamed and whole.

## Cost

Availability: a faulty call, which chat used to pass on for the client to reject, fails its request with a 500, and with it the request's other
choices. So does a call with one brace too few, and a value that holds the tag which opens a parameter. Protocol: a new error code.

## Attempts to break it

**Broken, and mended.** In all twelve formats, a value that held its call's closing marks arrived cut short, as a success: `rm /srv/`.
The rest of the value came back as text, or was dropped. Now a call's `end` waits for the next call or the end of the output. If the text in
between has a parameter's tag, or closes an object that it did not open, the call is not whole. So text after a call comes late, and
an output without parallel calls runs on to that point. The test is `test_a_value_that_holds_its_calls_closing_marks_is_never_run_in_part`.

**Broken again, and mended.** Counting every brace erred both ways in the eight formats with JSON. A `{` in the rest of the value hid the call's
true end, so the call was run in part. And a lone `}` in prose after a good call failed its request. Now the text must also end a JSON string, and its
braces are counted a second time as if it began inside one. Prose that has both a stray `}` and something like `"a",` still fails its request.

**Broken a third time, and mended.** A rest with both an unescaped quote and unclosed braces passed for prose. Any count of what opens can be
fooled, so the parser now also asks whether the call could end a second time: at the end of a string, then `}` and its format's closing mark. Where
there is no such mark, enough `}` will do. `test_nor_does_any_short_rest` tries every rest of four awkward pieces, in each format. It costs the
formats without a mark some prose: after a Mistral call, any that holds `"a"}` fails its request, as does any with two such braces after Llama's.

**Broken a fourth time, and mended.** A tester of the fixes left out the last closing mark, which a good call may do, and the call was again run in part. Now
the brace after a value also counts as a second end before the end of the output, a tag or a line of prose, unless it closes a whole object that the prose quotes.
The test is `test_nor_does_a_call_that_lacks_its_last_mark`.

The same tester saw that a value which opened a faulty second call had the first marked finished before the error, and some agents run a call at that
mark. Now all from the first call's end is held until the output has ended and every call has passed (`test_no_call_is_marked_finished_if_a_later_one_is_faulty`).
The cost is that only the first call's arguments stream.

That fix failed a good call if later prose quoted JSON with `{}`, LaTeX or a Python dict, as a tester of the fixes found. A pair of braces with no `"` between them
cannot end a call's arguments, so such pairs are now set aside first (`test_paired_braces_in_later_prose_do_not_fail_a_call`). Prose that ends a line with other braces
that are not JSON's, such as `{a: "b", c: {d: "e"}}`, still fails its request: an error beats a wrong call.

**What cannot be mended.** A value that closes its call and opens another is, letter for letter, two calls. One that never reaches its true end,
since the request's own limit or the model ends the output, is a call and some prose. So is one that lacks its last mark, and whose rest ends as a whole JSON object. No reader can refuse these and accept their twins.

**Broken, and mended.** Prose such as "write `<function=name>` first" failed its request. An unknown name with no tag after it is now text.

**Held.** A call that is damaged before its name comes back as text, with nothing lost and nothing to run.

**Broken, and mended.** From a tester's lead: an output that ended inside a call's outer closing mark left `</tool` as text. What there is of such a mark now belongs to the call
(`test_no_part_of_a_calls_closing_marks_is_left_as_text`).

**Mended.** After a Mistral call, prose that quoted a JSON object failed the request, and `test_code_may_follow_a_call` had been loosened to allow that. The test is strict again.
Where a format has no closing mark, prose passes if all of its braces and quotes belong to one object of strict JSON. Its twin is a value that closes its call, goes on on a new line, and
stops inside an object's last string. That joins the twins above, as it already had in the other formats.

**Broken, and mended.** In Harmony, a tester of the clients saw an empty success for a call whose header lacked `functions.`, and for an answer that lacked `<|message|>`. A recipient that is one of the
request's tools is now a call, which is checked but not guided, and such an answer is text (`test_a_faulty_header_in_harmony_loses_no_call_and_no_answer`).
That at first failed a request with a tool named `python`, if the model wrote code for Harmony's own. Such code is reasoning again, and only JSON is a call (`test_code_for_harmonys_own_python_is_no_call_of_a_tool_of_that_name`).

## What that left

**Only the first call's arguments stream.** To a client, the start of a call is the mark that the one before is finished. OpenAI's SDK announces `arguments.done` when a new index comes, and
Messages' blocks follow one another. Only the rest of the output shows whether the earlier call was whole, or whether the later is the rest of one of its values. So streaming the later call
would again let an agent run half a command. Nothing is lost by the wait, and the stream is kept alive.

**Prose such as `{a: "b", c: {d: "e"}}` at the end of a line fails a good call.** It is letter for letter a call that lacks its last mark, and whose value holds code up to `{d: "e`.
Values often hold code, so accepting more of it as prose would run more calls in part.

Neither is a wrong answer: one is a delay, and the other an explicit error. Both follow from the formats, so they and the twins are stated limits, in
[the API's page](../../docs/api.md#tools-and-reasoning). The last three tests of `tests/gateway/test_call_delivery.py` hold Relay to them.
