# T1740: A reboot of the gateway gave machines other layers than they held

State: mended

## How it showed

In the audit's `reboots`, a spare had taken over a stage. The only gateway then rebooted, and the ring was formed afresh, with two of its four stages on other machines. The same followed a power cut of every machine.
A machine with other layers must fetch them, and its stored pages are of no use (P61). No answer was wrong.

## Cause

etcd no longer syncs, so a reboot empties its member. Only running coordinators remembered the plans.
No test saw it, since a test's power cut keeps the kernel's boot id, and so etcd's disk.

## Fix

A coordinator saves the plans in its state folder, within a second, in a thread. As it starts it writes them back, but only into an etcd that has no others.
That is as if etcd had started from an old disk, which the planner already puts right. The audit's power cuts now begin a new boot.

An empty `boot_id`, as where a container masks it, was the same on every boot. The time of the boot is now used there.

## Test

`test_after_a_reboot_has_emptied_etcd_each_machine_has_the_layers_that_it_had` and the next two, in `tests/simulator/test_forgetful_etcd.py`; `tests/control/test_saved_plans.py`; the audit's `reboots`.

## Cost

A gateway writes one small file in each second in which a plan has changed.
