# S22: A user could type a system message

State: mended.

## How it showed

Found in review, before a release. In Messages, a user's text that followed a tool's result and began with `<system-reminder>` became a turn of the system's, control tokens and all.
In Responses, so did any unknown item, such as a remote server's list of tools.

## Cause

Both were given the system's role so that they would not end the assistant's turn ([W50](w50-note-drops-thoughts.md)).

## Fix

A reminder goes at the end of the result beside it, under every template, and only if it is closed. An unknown item is the user's.

## Test

`test_no_user_can_type_a_system_message` and the next, in `tests/gateway/test_histories.py`.

## Cost

An unknown item ends the assistant's turn, so some templates drop that turn's thoughts.
