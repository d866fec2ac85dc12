# A directory sync kept leavers in silence

- **Found by** an independent tester (a model), reading the code and then trying each case.
- **How it showed.** Three runs succeeded, with no alert, and kept a leaver's device. A column `active` had ticks for the staff and empty cells for leavers. An export renamed its column `status`. And a leaver's address was given to a colleague: the alert ended with the next run, and the device was then no longer listed.
- **Cause.** An empty cell counted as a yes, and the memory recorded neither the columns nor the devices in doubt.
- **Fix.** An empty cell under `active` or `enabled` is an error, and a file that loses its column for leavers is refused. A device whose owner's name was handed on fails each run until it is edited or removed, or a person accepts the plan.
- **Cost.** After a directory is built afresh, a person must accept one plan.
- **Test.** `doubt_test.go` in `staff`, and `directory_namesake.txtar`.
