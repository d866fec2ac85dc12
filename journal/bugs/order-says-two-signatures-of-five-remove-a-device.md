# `order` said that two signatures of five remove a device

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It printed "These signatures remove X" for an order that was not complete.

**Cause.** It had one sentence for both cases.

**Fix.** It gives the count unless the device is barred, and so does `import`.

**Cost.** None.

**Test.** `order_progress.txtar` in the commands' scripts.
