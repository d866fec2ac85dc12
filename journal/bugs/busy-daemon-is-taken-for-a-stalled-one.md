# A busy daemon was taken for a stalled one

**Found by** two end-to-end tests, on a busy machine.

**How it showed.** With orders of 110,000 keys waiting, commands failed with "the daemon does not answer". The gate would have closed too.

**Cause.** A fix caused it. The pulse waited for its own turn at the replica, behind a queue of events that each took seconds.

**Fix.** Any event that finishes is a pulse.

**Cost.** A stuck port may close the gate 3 s later. One event that takes 15 s still counts as a stall. With those orders the longest took 3.2 s on a busy machine.

**Test.** `TestABusyDaemonHasAPulse`.
