# A removal whose order was lost went unreported

**Found by** an independent tester (a model) of storage.

**How it showed.** A dark gateway with a full disk completed a removal, and restarted. Only the bar was left, other sites served the thief, and nobody was told until a second restart.

**Cause.** Such a bar was exempt from reports for the whole run, in case a peer brought its order.

**Fix.** The exemption lasts 20 seconds.

**Cost.** A device that stays cut off reports a removal that others may hold.

**Test.** `TestABarWhoseOrderWasLostIsReportedWithoutAnotherRestart` in `internal/core/replica`.
