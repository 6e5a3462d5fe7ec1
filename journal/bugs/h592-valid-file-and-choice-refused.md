# H592: A file with a whole `<parameter name=...>` element failed under MiniMax, and a `choice` with DEL got a 400

State: mended

## How it showed

Found by an independent test of the clients.

## Cause

Any opening tag in a value was taken for a parameter that had run on. And Lark takes no raw DEL in a string.

## Fix

A value has run on only if it opens more tags than it closes. DEL is escaped.

## Test

`test_a_file_may_hold_a_whole_element_that_is_spelled_like_a_parameter` and `test_a_choice_may_hold_the_character_del`.

## Cost

None.
