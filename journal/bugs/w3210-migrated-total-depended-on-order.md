# W3210: A total of 0.6's usage depended on the order in which its copies met

State: mended

## How it showed

The migration's own test found it, and we first recorded it as 0.6's behaviour: the same folders gave 1,634 or 1,810 tokens for one day (P115, P449). A review listed it as a wrong answer.

## Cause

Each gateway of 0.6 deleted the lines of closed days by itself, without changing any version. So two copies at one version could differ, and a gateway kept whichever came first.

## Fix

Each copy's lines are imported under a name with a digest of them. Copies that differ are all kept, equal ones are kept once, and a total uses their union. For all 22 sets of folders in the test, that is a total which 0.6 gave in some order, so none that 0.6 was sure of has moved.

The first try tagged only closed lines, and still depended on the order: 0.6 also deleted the open lines of coordinators that had ended.

## Test

`test_any_copies_of_any_ages_add_up_as_they_could_on_0_6_and_alike_in_any_order` in `tests/migrations/test_accounts.py`.

## Cost

Old lines take room once for each different copy. Accounts that 0.7 has already converted keep the copies that they have, since the others were dropped as duplicates.
