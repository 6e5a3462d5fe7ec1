# L205: Ctrl-C lost the usage of replies that were not streamed

State: mended

## How it showed

Twenty clients of a lone gateway got errors that held 6,946 committed tokens. After a restart `relay usage` had none of them, three times of three.

## Cause

The core and its front are interrupted together. The core left at once, before the front had reported.

## Fix

After SIGINT a core waits for the last report of each request that it knows, for a second at most.

## Test

`test_what_whole_replies_had_committed_at_ctrl_c_counts`.

## Cost

Ctrl-C can take a second longer. A front that needs longer than that, and has no other core, still loses them.
