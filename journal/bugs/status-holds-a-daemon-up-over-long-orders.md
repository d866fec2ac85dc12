# A status held a daemon up while very long orders waited

- **Found by** CI at a load average of 280, and traced by a developer (a model).
- **How it showed.** In `TestEveryCompleteOrderCanBeSent`, with two orders of 110,000 keys, a command found the daemon silent for 15 s. So did one in `TestNoAdminCanBlockItsRetirement`, on a crowded processor.
- **Cause.** Under the daemon's lock, each status listed what waits twice, sorted every key, and then named and sorted them again. After each write the alerts also indexed every key that waits.
- **Fix.** One pass gives both figures, and the names are made outside the lock. The alerts index only the reported devices. The count fell from 2.2 s to 0.7 s on a busy machine.
  It only eases the stall: that count and the alerts' survey, of about 0.9 s, still hold the lock. A copy of the ledger shares its disk, so neither can simply run beside the replica.
  Complete orders are obeyed without that lock.
- **A second cause,** found later by a profile of the same tests beside busy loops. After each write the alerts still looked every waiting key up in the roster, twice, and with no pacing. In the 20 s sampled that was 31% of all the processor time, all of it under the lock.
  They now stop at the first key that is not barred. The two tests fell from 197 to 150 s and from 90 to 71 s of processor time, in one run each. Neither had failed in those runs, so this is a likely cause and not a proved one.
  What is left is flat: surveys, counts and garbage. The count is not cached, since a stale status would be a wrong one.
- **Cost.** None.
- **Tests.** `TestCountingALongOrderIsLessWorkThanASurvey` in `internal/core/signer`, and `TestAMatterCostsNoMoreForALongOrder` in `internal/device/daemon`.
