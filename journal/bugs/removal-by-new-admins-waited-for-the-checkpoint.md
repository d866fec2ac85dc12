# A removal by new admins waited for the checkpoint

- **Found by** the developers (models), while mending [a like bug](old-theft-waited-for-a-large-removals-checkpoint.md).
- **How it showed.** A site that had missed both a change of admins and a removal of thousands refused the new admins' orders. It barred those keys only with the checkpoint, which takes about a minute at 256 kbit/s. So it did with a theft that was older than the newest 256.
- **Cause.** A ledger judged orders only by the admins at its head, though a checkpoint's first piece had proved who came after them. The 256 was a fixed number.
- **Fix.** The hub sends the authority entries ahead of the orders, and the site passes them over its LAN. A ledger obeys the admins that such verified entries name. That trusts nobody new, since the head's own admins signed the first of them. All the small orders go too, unless the checkpoint is shorter than they are. One order takes about 740 bytes, and a removed key in a checkpoint under 270.
- **Two faults of that fix,** which an independent tester (a model) found. The daemon gave its tools such a certificate without the entries, so every command failed until the checkpoint was whole. A tool now gets only what the head can verify. And a gateway that had the entries from a piece which barred nobody passed on only the order, which its LAN refused. Such pieces now go ahead of it: see `TestAGatewayPassesOnTheStepsThatAnOrderNeeds`.
- **Cost.** A hub that is asked keeps up to 8,192 small orders in memory, where it kept 256. Release 9ee9c0cb takes the entries, and still waits for the checkpoint.
- **Still open.** A removal that is over 8,192 entries old comes only with the checkpoint.
- **Tests.** `TestRemovalsByUnheardOfAdminsDoNotWaitForTheCheckpoint` and `TestOldTheftsDoNotWaitForTheCheckpointOfALargeRemoval` in `internal/core/replica`.
