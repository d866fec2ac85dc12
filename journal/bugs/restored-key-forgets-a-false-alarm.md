# A restored key forgot a false alarm, and `approve --all` removed the device

- **Found by** an independent tester (a model) of the clients and connectors.
- **How it showed.** An admin dismissed a report at a device that held no signature against it. The key was restored and recovered, and its `approve --all` completed the removal.
- **Cause.** That word was only in the vote record. The signed dismissal, which every device keeps, was not read back.
- **Fix.** Whenever a removal waits, `approve --all` asks the device on which members this admin has dismissed a report. Doing that in `recover` alone would not be enough, since a copied key signs orders before it has caught up. The page's "Approve all" covers no removal, so a restored desk does not ask, and its admin taps each.
- **Cost.** One more call to the daemon. One of an earlier release cannot answer it, and the tool then goes by its record as before. Nor does a device know of a report that was dismissed before it heard of it.
- **Test.** `admin_false_alarm.txtar` in the commands' scripts.
