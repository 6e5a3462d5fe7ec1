# D1062: One slowed stream held up a change, and with it every tenant

State: mended

## How it showed

An independent test of the fix of [H950](h950-change-ends-slowed-streams.md) found it. One slowed stream kept a change on the only ring in its pause for 130 s. Other tenants' requests failed after 52 s, and then got a 503 at once.

## Cause

H950's first fix had the change wait for such streams at their own pace, with the ring mostly idle. In another run that took over ten minutes.

## Fix

They are computed at full speed, and the field with which a core reported them is gone. In the finder's run the change took 44 s, and the other tenant's waiting request was served.

## Test

That of H950.

## Cost

That of H950.
