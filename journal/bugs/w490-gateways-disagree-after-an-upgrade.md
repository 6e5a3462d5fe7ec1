# W490: A gateway that is upgraded later had other totals than the first

State: mended

## How it showed

Found by an independent test of the accounts. One gateway served while the other still ran 0.5. Once both were upgraded, the second billed a finished answer and its resume as two requests, and five forged resumes as 201 tokens for 1,005. `--strict` exited with 0.

## Cause

0.5 stores a page without its marks and its summed lines, but at the page's version. So it never asks for them again, and it passes that copy on.
After four days it also closes a day from such lines, and of two closings the greater counted.

## Fix

Relay 0.7 runs beside no earlier release, and its rows have no details that a copy could lack. Plain copies that already exist are [imported as they are](../bills.md#old-accounts), and give way to any copy with the details.

### What 0.6 tried

A copy of a book has a second version, after which it is plain. A page says how far it has details, in a field that 0.5 drops. So an upgraded gateway knows what it lacks, and fetches it before it gives a total.
Plain pages are still taken, since a gateway of 0.5 may have the only copy.

A closing by 0.5 is set aside if it is just what the lines come to without their details. The closing that replaces it says so.

What is left needs every upgraded gateway that has some details to lose its disk. 0.5 stores seven fields of a row, and nothing can work out marks from those. Keeping new books from 0.5 would lose all of that usage with the disk, and not only its details.

We built a prototype of the other way round: each row with details also goes to 0.5 as text, in a row that counts nothing. Through 0.5's own database code and back, the answer and its resume then counted once.
But 0.5 then needs a row for every finished choice, and with 500,000 of them:

| those rows are named so that 0.5 | its file | one total | closing a day |
|---|---|---|---|
| (there are none) | under 1 MB | 0.0 s, 25 MB of memory | 25 MB |
| never reads them | 205 MB, and it never deletes them | 0.0 s, 41 MB | 41 MB |
| takes them for lines | 205 MB, for four days | 9.0 s, 195 MB | 481 MB |

That is 14 hours at ten requests a second. So every slow upgrade would risk the old gateways' disks or memory, for the sake of those that also lose a disk. It was dropped.

No request is then missing from the totals. Resumes are joined as P206 promised for 0.5, whose gateways have the only copy.

## Test

`test_any_copies_of_any_ages_add_up_as_they_did_on_0_6` in `tests/migrations/test_accounts.py`, in whose folders about a third of the exchanges went through the pages of 0.5.

## Cost

What was billed as 0.5 would have stays so, since existing totals must not move.
