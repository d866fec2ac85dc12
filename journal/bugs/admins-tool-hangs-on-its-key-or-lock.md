# An admin's tool hung on its key or its lock

**Found by** the developer of the store, by reading.

**How it showed.** While one command was stopped with the vote record's lock in hand, the same admin's `remove` waited for ever, said nothing and sent no order. So did any command whose key or record lay on a disk that hung.

**Cause.** Only the write of the record had a limit of time.

**Fix.** A read has 15 s, and the lock 30 s. Without the lock the round goes as on a full disk: its orders are sent, no vote is, and nothing is written.

**Cost.** Such a removal leaves 30 s late. A command that queues for longer behind others fails, and must be run again.

**Test.** `TestAHeldLockIsGivenUpOnAndTheRoundIsUnrecorded` and `TestAKeyOrARecordThatCannotBeReadIsGivenUpOn` in `internal/people/adminkey`.
