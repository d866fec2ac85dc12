# A retired admin could not add a spare signature

**Found by** an independent tester (a model) of the last mends, by reading.

**How it showed.** `order --key` refused a retired admin, who may be the only further admin that a long-dark site knows.

**Cause.** A fix caused it: its check of the key went by the admins in office.

**Fix.** Any key that has been an admin's may sign. The order is complete already, so this decides nothing.

**Cost.** None.

**Test.** `order_progress.txtar` in the commands' scripts.
