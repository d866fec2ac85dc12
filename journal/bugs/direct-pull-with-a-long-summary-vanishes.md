# A direct pull with a long summary was never sent

**Found by** an independent tester (a model) of size and load, by reading.

**How it showed.** Only in a unit test. A device with some thousands of waiting signatures and no link could not catch up, and so could not renew.

**Cause.** Pulls and answers carry the sender's summary, and a direct message of over 32 KiB is dropped.

**Fix.** A direct message names only the first 512 items.

**Cost.** Such an answer may repeat what the device holds.

**Test.** `TestADeviceThatHoldsALongQueueStillPullsWithoutALink`.
