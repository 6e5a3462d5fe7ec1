# W65: A stop string after a whole answer skipped its check

State: mended. An answer that is whole is checked, whatever stopped it.

## How it showed

Found by reading. With `stop: "\n"`, a model that ended an answer with a newline got `finish_reason: "stop"` for it, even if it broke `uniqueItems` or `not`.

## Cause

The check ran only after the model's own end of turn, since a stop usually cuts the text. White space after the document used to be masked, so a stop could hardly follow a whole one. The recognizer allows it.

## Fix

Every `stop` is checked. After one of the request's own stops, text that is not whole JSON passes as before (`front/reply/choice.py`).

## Test

`test_a_whole_answer_is_checked_though_a_stop_string_follows_it`, in `tests/gateway/test_answers.py`.

## Cost

One more question to a helper, for an answer that a stop string cut.
