# A second report from a cut-off device was dropped

**Found by** an independent tester (a model) of crashes, hangs and growth.

**How it showed.** A clinic reported a mislaid phone, lost its uplink, and an admin dismissed that. The phone was then stolen and reported again. The old dismissal closed it, and no admin heard.

**Cause.** `File` returned the report that was open there, and signed nothing.

**Fix.** Every report is signed, unless it repeats the same words within a minute. A fourth that is open on one device is refused, so that repeats cannot use up the member's five.

**Cost.** An admin may see up to three reports by one member on one device. `report` prints a new id where it printed the earlier one.

**Test.** `TestANewReportIsNotClosedByTheDismissalOfAnEarlierOne`. An end-to-end test that required the old id for a new reason now requires it for the same words.

**Tried and dropped.** Letting a newer report supersede the older. That needs the reporter's clock, and one that was set back would lose a theft.
