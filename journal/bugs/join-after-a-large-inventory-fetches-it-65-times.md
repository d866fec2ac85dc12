# A join after a large inventory fetched it 65 times

**Found by** an independent tester (a model) of size and load.

**How it showed.** While an entry of 9,800 devices was the newest, each join downloaded 90 MB.

**Cause.** Each piece of a checkpoint repeats the head, which used up the budget and left room for one part.

**Fix.** A piece brings parts of up to twice the head's size, as far as a message has room.

**Cost.** The head is still repeated with each piece. Leaving it out would need a field in the pull that earlier releases refuse.

**Test.** `TestALargeHeadIsNotFetchedWithEveryPart`.
