# The independent audit failed now and then, in two ways

- **Found by** CI, both in one run. Each was the audit's fault.
- **A mute gateway was asked to keep up.** In `sleepers`, two gateways that lie or withhold ended one entry behind, and `agree` failed. The lab drops all that such a replica sends, so it cannot ask for a seal that nobody pushed to it. Release 9ee9c0cb failed the same way in 1 run of 10, and this tree in none of 10 beside it. A device that is still mute at the end may now be on the last entry that it announced, with that entry's hash. All else is asked of it as before.
- **A planted fault was no fault.** `falsify.py` made the third export of `auditors` lack the new entries. On a busy machine the first of those came 0.6 s after that export began, so there was nothing to miss. The spoiled export now begins just before it is verified, 12 s later.
- **A wrong first mend.** Another model found that it took any head from a mute device, and spoiled the wrong export.
- **Test.** The audit passes the 22 records of that run and the failed one of 9ee9c0cb, and catches all 22 planted faults in the former.
