# Short connections filled a userspace daemon's memory

**Found by** an independent tester (a model) of the daemon under stress.

**How it showed.** Small requests on new connections took 21 KB each for a minute: 1.7 GB at 1,500 a second.

**Cause.** A connection in TIME_WAIT keeps the last buffer that was written from, and each copy had its own.

**Fix.** The buffers come from a pool. 40,000 requests now peak at 166 MB.

**Cost.** None.

**Test.** `TestAConnectionHasNoBuffersOfItsOwn`.

**Tried, or left.** Nothing bounds the count of connections in TIME_WAIT.
