# L312: After an edit of the template, a restart undid settings and brought a replaced template back

State: mended

## How it showed

Two independent tests found it. A comment was added to a template. The next start had `kv-disk-gb` at 20 again, and the model's own template.

## Cause

Any changed file made `relay serve` write a spec from its flags alone.

## Fix

Each overruled flag takes its value from what is served. A template that a command chose is read from the gateway's own copy.

## Test

`test_an_edited_template_is_served_from_the_next_start_and_sets_nothing_else`, and the next.

## Cost

An edit of a template that a command chose needs that command again.
