# A text could not cut off a thief at a clinic that had missed a new admin

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** A clinic was dark while an admin was replaced. The new admin was among the five who removed a laptop. `import` of the text exited 0 and barred nobody, and no other admin could sign any more.

**Cause.** The clinic cannot verify a key that it has never heard of, and once a removal is logged `remove` signs nothing.

**Fix.** `import` says that the device is not removed, and what to ask for. `order DEVICE --key KEY` adds another admin's signature to a complete order.

**Cost.** It takes a second message. The tester's script, which sends only the first, still shows the thief served.

**Test.** `order_progress.txtar` in the commands' scripts.

**Tried and dropped.** Putting the change of admins into the text. With 140 vouchers its seal and mandate come to about 10 KB.
